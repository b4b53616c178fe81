package source

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
)

const (
	// reorderTimeout is how long the packets after a gap wait for the missing one.
	reorderTimeout = 200 * time.Millisecond
	// reorderCapacity is the number of packets after which gortsplib's reorder buffer skips a gap.
	reorderCapacity = 64
	// placeholderCSRC marks an empty packet that stands for a lost one.
	placeholderCSRC = 0x6c6f7374
)

func isPlaceholder(packet *rtp.Packet) bool {
	return len(packet.Payload) == 0 && slices.Equal(packet.CSRC, []uint32{placeholderCSRC})
}

// rtpSocket is a UDP socket of an RTSP session. It adds a timeout to gortsplib's reorder buffer, which has none, by
// returning a placeholder for each packet that has been missing for reorderTimeout.
type rtpSocket struct {
	*net.UDPConn
	// guard is used if the socket receives multicast.
	guard socketGuard
	// srtp has the camera's key if the track uses SRTP, whose receiver drops a placeholder that is not authenticated.
	srtp *srtp.Context

	// sender sent the first packet, and highest is its highest sequence number.
	sender  *net.UDPAddr
	highest uint16
	missing []missingPacket

	mutex sync.Mutex
	// callerDeadline is the argument of SetReadDeadline.
	callerDeadline time.Time
}

type missingPacket struct {
	header rtp.Header
	dueAt  time.Time
}

func (s *rtpSocket) Close() error {
	s.guard.close()
	return s.UDPConn.Close()
}

func (s *rtpSocket) SetReadDeadline(deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callerDeadline = deadline
	return s.UDPConn.SetReadDeadline(deadline)
}

// applyDeadline sets the earlier of the caller's deadline and that of the first missing packet, and reports whether it is the latter.
func (s *rtpSocket) applyDeadline() (awaitsPacket bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deadline := s.callerDeadline
	if awaitsPacket = len(s.missing) > 0 && (deadline.IsZero() || s.missing[0].dueAt.Before(deadline)); awaitsPacket {
		deadline = s.missing[0].dueAt
	}
	return awaitsPacket, s.UDPConn.SetReadDeadline(deadline)
}

func (s *rtpSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	awaitsPacket, err := s.applyDeadline()
	if err != nil {
		return 0, nil, err
	}
	size, sender, err := s.ReadFromUDP(buffer)
	if awaitsPacket && errors.Is(err, os.ErrDeadlineExceeded) {
		size, err = s.missing[0].header.MarshalTo(buffer)
		if s.missing = s.missing[1:]; err == nil && s.srtp != nil {
			encrypted, err := s.srtp.EncryptRTP(nil, buffer[:size], nil)
			return copy(buffer, encrypted), s.sender, err
		}
		return size, s.sender, err
	}
	if err == nil {
		s.addPacket(buffer[:size], sender)
	}
	return size, sender, err
}

func (s *rtpSocket) addPacket(data []byte, sender *net.UDPAddr) {
	const firstRTCPType, lastRTCPType = 64, 95 // RFC 5761 section 4
	var header rtp.Header
	if _, err := header.Unmarshal(data); err != nil || header.PayloadType >= firstRTCPType && header.PayloadType <= lastRTCPType {
		return
	}
	if s.srtp != nil {
		// This follows the rollover counter, and keeps a forged packet from causing placeholders.
		if _, err := s.srtp.DecryptRTP(nil, data, nil); err != nil {
			return
		}
	}
	if s.sender == nil {
		s.sender, s.highest = sender, header.SequenceNumber
	}
	if sender.AddrPort() != s.sender.AddrPort() {
		return
	}
	expected := s.highest + 1
	if len(s.missing) > 0 {
		expected = s.missing[0].header.SequenceNumber
	}
	if distance := int16(header.SequenceNumber - expected); distance >= reorderCapacity || distance < -reorderCapacity {
		s.highest, s.missing = header.SequenceNumber, nil
	}
	for int16(header.SequenceNumber-s.highest) > 0 {
		s.highest++
		placeholder := rtp.Header{
			Version: 2, PayloadType: header.PayloadType, SequenceNumber: s.highest, Timestamp: header.Timestamp,
			SSRC: header.SSRC, CSRC: []uint32{placeholderCSRC},
		}
		s.missing = append(s.missing, missingPacket{placeholder, time.Now().Add(reorderTimeout)})
	}
	s.missing = slices.DeleteFunc(s.missing, func(packet missingPacket) bool { return packet.header.SequenceNumber == header.SequenceNumber })
}
