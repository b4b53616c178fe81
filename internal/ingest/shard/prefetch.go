package shard

import (
	"encoding/binary"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/prefetch"
	"example.com/fieldcam/internal/wire"
)

// ReceiveDatagrams is ReceiveDatagram for each of received.
func (s *Shard) ReceiveDatagrams(received []udpsocket.Datagram) {
	for index := range received {
		if data := received[index].Data; len(data) >= wire.HeaderSize {
			prefetch.Value(s.entries.Get(media.CameraID(binary.BigEndian.Uint32(data[wire.CameraOffset:]))))
		}
	}
	for index := range received {
		s.ReceiveDatagram(&received[index])
	}
}

// handleDatagrams handles s.dueDatagrams in order, and empties it. wasDeferred says that they waited for a batch.
func (s *Shard) handleDatagrams(wasDeferred bool) {
	s.prefetchSessions()
	for index, d := range s.dueDatagrams {
		if index+1 < len(s.dueDatagrams) {
			prefetch.Elements(s.dueDatagrams[index+1].data)
		}
		s.handleDatagram(d, wasDeferred)
	}
	s.dueDatagrams = truncate(s.dueDatagrams)
}

// prefetchSessions loads the sessions of s.dueDatagrams breadth first, so that all cache misses at one depth overlap.
func (s *Shard) prefetchSessions() {
	cameras := make([]*camera, 0, 64)
	for index, d := range s.dueDatagrams {
		if index > 0 && d.header.Camera == s.dueDatagrams[index-1].header.Camera {
			continue
		}
		if e := s.entries.Get(d.header.Camera); e != nil && e.camera != nil {
			cameras = append(cameras, e.camera)
			prefetch.Value(&e.camera.session)
		}
	}
	sessions := make([]*session, 0, 64)
	for _, c := range cameras {
		if c.session != nil {
			sessions = append(sessions, c.session)
			prefetch.Value(c.session)
		}
	}
	for _, session := range sessions {
		prefetch.Value(session.keys)
		prefetch.Value(session.receiver)
	}
	for _, session := range sessions {
		session.keys.PrefetchDecrypter()
	}
	for depth := range receiver.PrefetchDepth {
		for _, session := range sessions {
			session.receiver.PrefetchState(depth)
		}
	}
}
