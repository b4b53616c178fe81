package deterministic

import (
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/agent/keyring"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// renewer rotates one camera's key over the air. Its agent saves the ring only when it prepares a key, which is all that the
// protocol relies on.
type renewer struct {
	camera *camera
	// saved belongs to the configured key savedFor, and loadedBy is the latest run that has it.
	saved    keyring.Ring
	savedFor wire.PrivateKey
	loadedBy *core.Core
}

func (r *renewer) loadKeyring() {
	if a := r.camera.agent; a.core != nil && a.core != r.loadedBy {
		if r.loadedBy = a.core; a.key.Private == r.savedFor {
			a.core.SetKeyring(r.saved)
		}
	}
}

// renewKey commits up to 2 s after the agent's answer, on any node, and does not repeat a failed commit.
func (r *renewer) renewKey(onSuccess func()) {
	r.loadKeyring()
	s, run, holder := r.camera.sim, r.camera.agent.core, r.camera.getRecord()
	if run == nil || !run.Status(s.now).Connected || holder.EnrolledSpool != run.SpoolID() {
		return
	}
	if ring, configured := run.GetKeyring(); ring.ListKeys(configured)[0].Public() != holder.PublicKey {
		return // The owner would not pass the call on.
	}
	edit := record.RenewKey(s.getClusterTime(), holder.PublicKey, holder.EnrolledSpool, run.PrepareKey(s.now).PublicKey)
	r.saved, r.savedFor = run.GetKeyring()
	s.scheduleAfter(s.drawDuration(0, 2*time.Second), func() {
		if n := s.drawNode(); n.isRunning() {
			s.writeTrace("key renewal of camera %d starts", r.camera.id)
			n.process.coordinator.SubmitEdit(n.process.getNow(), r.camera.id, edit, func(_ *record.Record, err error) {
				if err == nil {
					onSuccess()
				}
			})
		}
	})
}

func TestKeyRenewalsAmongRandomFaults(t *testing.T) {
	const renewalCount = 6
	var successCount atomic.Int64
	runSeeds(t, max(*seedCount/4, 1), func(seed uint64, trace io.Writer) (Summary, error) {
		s := newSimulation(drawMemberConfig(seed, rand.New(rand.NewPCG(seed, 7)), trace))
		for _, c := range s.cameras {
			r := &renewer{camera: c}
			s.scheduleEvery(50*time.Millisecond, func() bool {
				r.loadKeyring()
				return true
			})
			for range renewalCount {
				s.scheduleAfter(s.drawDuration(0, faultPeriod-2*time.Second), func() { r.renewKey(func() { successCount.Add(1) }) })
			}
		}
		kinds := slices.Concat(faults, memberFaults)
		if s.config.DomainCount > 0 {
			kinds = append(kinds, siteFaults...)
		}
		s.runFor(max(s.scheduleFaultsFrom(kinds), faultPeriod))
		return s.finishRun()
	})
	t.Log("renewals:", successCount.Load())
	assert.Positive(t, successCount.Load())
}
