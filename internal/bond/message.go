package bond

// messageSlots holds the newest opaque message of each direction.
type messageSlots struct{ outgoing, incoming []byte }

// SendMessage sends a copy of message once, without retransmission, in place of any message that
// has not left yet. A message above MaxMessageSize is discarded.
func (m *messageSlots) SendMessage(message []byte) {
	if len(message) <= MaxMessageSize {
		m.outgoing = append(m.outgoing[:0], message...)
	}
}

// Message returns the newest message received since the previous call, or nil.
func (m *messageSlots) Message() []byte {
	message := m.incoming
	m.incoming = nil
	return message
}

// appendOutgoing moves the outgoing message to buffer.
func (m *messageSlots) appendOutgoing(buffer []byte) []byte {
	buffer = append(buffer, m.outgoing...)
	m.outgoing = m.outgoing[:0]
	return buffer
}
