package codec

// MessageSlots holds the newest opaque message of each direction.
type MessageSlots struct{ Outgoing, Incoming []byte }

// SendMessage sends a copy of message once, without retransmission, in place of any message that
// has not left yet. A message above MaxMessageSize is discarded.
func (m *MessageSlots) SendMessage(message []byte) {
	if len(message) <= MaxMessageSize {
		m.Outgoing = append(m.Outgoing[:0], message...)
	}
}

// Message returns the newest message received since the previous call, or nil.
func (m *MessageSlots) Message() []byte {
	message := m.Incoming
	m.Incoming = nil
	return message
}

// AppendOutgoing moves the outgoing message to buffer.
func (m *MessageSlots) AppendOutgoing(buffer []byte) []byte {
	buffer = append(buffer, m.Outgoing...)
	m.Outgoing = m.Outgoing[:0]
	return buffer
}
