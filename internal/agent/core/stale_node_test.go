package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/ownership/record"
)

// addStaleOwner adds nodes of the same cluster that are cut off from f.owner.
func (f *fixture) addStaleOwner() {
	f.staleOwner = new(*f.owner)
	f.owner.EditRecord(func(r *record.Record) { r.Epoch = 4 })
}

func TestTokenOfACutOffNodeDoesNotCancelTheHelloForTheOwner(t *testing.T) {
	f := newFixture(t)
	f.addStaleOwner()
	f.dropsStaleWelcomes = true
	f.reachesStaleOwner = func(datagram Datagram) bool { return datagram.Path == 0 }
	f.startRun()
	f.advanceTime(time.Second)
	require.NotEmpty(t, f.sessions)
	firstIndex := len(f.frames)
	f.advanceTime(10 * time.Second)
	f.isCapturing = false
	f.advanceTime(1500 * time.Millisecond)
	require.Empty(t, f.listMissing())
	for _, frame := range f.frames[firstIndex:] {
		require.Less(t, frame.liveAt.Sub(frame.capturedAt).Abs(), 1500*time.Millisecond)
	}
	for _, session := range f.sessions {
		require.EqualValues(t, 5, session.Epoch)
	}
}

// routeFirstAddressToStaleOwner leaves one path, whose first ingest address is that of the stale owner.
func (f *fixture) routeFirstAddressToStaleOwner() {
	var addresses []string
	f.delays = f.delays[:1]
	f.reachesStaleOwner = func(datagram Datagram) bool {
		if len(addresses) == 0 {
			addresses = append(addresses, datagram.Address)
		}
		return slices.Contains(addresses, datagram.Address)
	}
}

func TestRefusedPathTriesAnotherNode(t *testing.T) {
	f := newFixture(t)
	f.addStaleOwner()
	f.staleOwner.RotateKey()
	f.routeFirstAddressToStaleOwner()
	f.startRun()
	f.advanceTime(2 * time.Second)
	require.Len(t, f.sessions, 1)
	require.Len(t, f.refusals, 1)
}

func TestSessionWithoutDurableAcksFindsTheNewOwner(t *testing.T) {
	f := newFixture(t)
	f.addStaleOwner()
	f.routeFirstAddressToStaleOwner()
	f.captureRun(false, 0)
	require.Len(t, f.sessions, 1)
	f.staleOwner.IsMeshDown = true
	f.advanceTime(25 * time.Second)
	require.EqualValues(t, 5, f.sessions[len(f.sessions)-1].Epoch)
	f.drainSpool()
	require.Empty(t, f.listMissing())
}

func TestSessionLeavesAPairWithoutQuorumForTheNewOwner(t *testing.T) {
	f := newFixture(t)
	f.addStaleOwner()
	f.routeFirstAddressToStaleOwner()
	f.captureRun(false, 0)
	f.staleOwner.LacksQuorum = true
	f.advanceTime(3 * time.Second)
	require.EqualValues(t, 5, f.sessions[len(f.sessions)-1].Epoch)
	f.drainSpool()
	require.Empty(t, f.listMissing())
}

func TestSearchForAQuorumAmongDeadNodesDelaysNoFrame(t *testing.T) {
	f := newFixture(t)
	f.deadAddresses = f.owner.Key.Addresses[1:]
	f.startRun()
	f.advanceTime(10 * time.Second)
	firstIndex := len(f.frames)
	f.owner.LacksQuorum = true
	f.advanceTime(time.Minute)
	f.isCapturing = false
	f.advanceTime(time.Second)
	require.Len(t, f.sessions, 1)
	for _, frame := range f.frames[firstIndex:] {
		require.Less(t, frame.liveAt.Sub(frame.capturedAt).Abs(), 150*time.Millisecond)
	}
}
