package replication

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// departureDuration is how long a member that has left a watched camera keeps its history. It covers the takeover from an owner
// that fails before the next follower has a frame.
const departureDuration = time.Second

// departure is the history of a stream that has been removed.
type departure struct {
	stream    *stream
	expiresAt media.Instant
}

// leaveConfiguration gives the members of next the position of s. They may include no second member of the preceding
// configuration, or lose it before its first probe.
func (r *Replicator) leaveConfiguration(now media.Instant, s *stream, next *record.Record) {
	r.startEpoch(now, s, next)
	for _, member := range next.ListMembers()[1:] {
		r.sendMessage(s, member, &message{kind: typeReady, position: s.position})
	}
	if s.isWatched() {
		r.departures = append(r.departures, departure{&stream{record: next, followerState: s.followerState}, now.Add(departureDuration)})
		s.followerState = followerState{}
	}
}

func (r *Replicator) answerFetchAfterDeparture(from mesh.Member, fetch *message) {
	for _, d := range r.departures {
		if s := d.stream; s.record.Camera == fetch.camera && fetch.epoch >= s.record.Epoch {
			s.record = &record.Record{Camera: fetch.camera, Configuration: record.Configuration{Epoch: fetch.epoch, Owner: from}}
			r.answerFetch(s, &fetch.position.lastAccepted)
		}
	}
}

func (r *Replicator) expireDepartures(now media.Instant) {
	r.departures = slices.DeleteFunc(r.departures, func(d departure) bool {
		if now >= d.expiresAt {
			r.releaseHistory(d.stream)
		}
		return now >= d.expiresAt
	})
}
