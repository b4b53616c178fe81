package core

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/transfer"
	"example.com/fieldcam/internal/wire"
)

func TestCameraThatNobodyManagesSendsNoManagementMessage(t *testing.T) {
	m := addManagement(newOnDemandFixture(t))
	m.startIdleRun()
	m.advanceTime(time.Minute)
	require.True(t, m.owner.Status.Agent.Details.IsManageable)
	require.Nil(t, m.owner.Status.Agent.Details.Report)
	require.Zero(t, m.messageCount)
}

func TestDesiredStateIsDeliveredOnceAndReported(t *testing.T) {
	for name, newTestFixture := range map[string]func(*testing.T) *fixture{"watched": newFixture, "idle": newOnDemandFixture} {
		t.Run(name, func(t *testing.T) {
			m := addManagement(newTestFixture(t))
			m.startRun()
			m.advanceTime(5 * time.Second)
			m.loseDatagrams(0.1)
			document := string(drawBytes(5000))
			m.setDesiredState(wire.TopicUpgrade, 7, document)
			m.advanceUntil(10*time.Second, func() bool { return m.getReport(wire.TopicUpgrade).Revision == 7 })
			require.Equal(t, "applied", string(m.getReport(wire.TopicUpgrade).Data))

			m.owner.RestartNodes()
			m.advanceUntil(10*time.Second, func() bool {
				require.True(t, m.owner.Status.Agent.Details == nil || m.getReport(wire.TopicUpgrade).Revision == 7, "details lack the report")
				return len(m.sessions) > 1 && m.owner.Status.Epoch == m.sessions[len(m.sessions)-1].Epoch && m.owner.Status.Agent.Details != nil
			})

			m.setDesiredState(wire.TopicUpgrade, 0, "")
			m.advanceUntil(10*time.Second, func() bool { return m.getReport(wire.TopicUpgrade).Revision == 0 })
			require.Equal(t, []deliveredState{{wire.TopicUpgrade, 7, document}, {wire.TopicUpgrade, 0, ""}}, m.delivered)
		})
	}
}

func TestReturningAgentGetsOnlyTheLatestDesiredState(t *testing.T) {
	m := addManagement(newFixture(t))
	m.setDesiredState(wire.TopicSettings, 1, "first")
	m.setDesiredState(wire.TopicSettings, 2, "second")
	m.startRun()
	m.advanceUntil(2*time.Second, func() bool { return m.getReport(wire.TopicSettings).Revision == 2 })

	m.startRun()
	m.core.SetReport(wire.TopicSettings, wire.TopicReport{Revision: 2})
	m.advanceTime(5 * time.Second)
	require.Equal(t, []deliveredState{{wire.TopicSettings, 2, "second"}}, m.delivered)
}

func TestOwnerWithoutQuorumChangesNoDesiredState(t *testing.T) {
	m := addManagement(newFixture(t))
	m.startRun()
	m.advanceTime(time.Second)
	m.owner.LacksQuorum = true
	m.core.SetReport(wire.TopicSettings, wire.TopicReport{Revision: 2})
	m.setDesiredState(wire.TopicSettings, 1, "stale")
	m.advanceTime(5 * time.Second)
	require.Empty(t, m.delivered)
	m.owner.LacksQuorum = false
	m.advanceUntil(3*time.Second, func() bool { return len(m.delivered) == 1 })
}

func TestProvisionalDeviceGetsNothing(t *testing.T) {
	m := addManagement(newFixture(t))
	m.owner.EditRecord(func(r *record.Record) { r.EnrolledSpool = 99 })
	m.setDesiredState(wire.TopicSettings, 1, "password")
	m.startRun()
	m.advanceUntil(10*time.Second, func() bool { return len(m.sessions) > 0 })
	require.True(t, m.sessions[0].Provisional)
	// A modified agent would ask all the same.
	m.core.info.Provisional = false
	d := m.core.StartDownload(m.now, wire.TopicSettings.GetDocumentName(), 0, false)
	m.advanceTime(5 * time.Second)
	data, _, _ := d.TakeData(m.now, nil)
	require.Empty(t, data)
	require.Empty(t, m.delivered)
	_, _ = m.callAgent("logs", time.Second, nil)
	require.Equal(t, wire.ReadUnapproved, m.failure)
}

func TestOwnerSaysWhyItCannotCall(t *testing.T) {
	m := addManagement(newFixture(t))
	m.config.Manager = nil
	m.startRun()
	m.advanceTime(time.Second)
	require.False(t, m.owner.Status.Agent.Details.IsManageable)
	_, _ = m.callAgent("logs", time.Second, nil)
	require.Equal(t, wire.ReadUnsupported, m.failure)

	m.owner.Key.Private = wire.NewPrivateKey() // The caller knows a later key than this owner.
	_, _ = m.callAgent("logs", time.Second, nil)
	require.Equal(t, wire.ReadOffline, m.failure)
}

func TestCallRunsOnceThroughLossAndTakeover(t *testing.T) {
	for name, newTestFixture := range map[string]func(*testing.T) *fixture{"watched": newFixture, "idle": newOnDemandFixture} {
		t.Run(name, func(t *testing.T) {
			m := addManagement(newTestFixture(t))
			m.answers["logs"] = drawBytes(300_001)
			m.startRun()
			m.advanceTime(5 * time.Second)
			m.loseDatagrams(0.05)
			hasTakenOver := false
			answer, err := m.callAgent("logs", 30*time.Second, func(size int) {
				if size > 100_000 && !hasTakenOver {
					hasTakenOver = true
					m.owner.RestartNodes()
				}
			})
			require.NoError(t, err)
			require.True(t, bytes.Equal(m.answers["logs"], answer))
			require.Equal(t, 1, m.callCount)

			_, err = m.callAgent("other", 10*time.Second, nil)
			require.Equal(t, transfer.RemoteError{Text: "unknown method"}, err)
		})
	}
}

func TestCallNeverJoinsTheAnswersOfTwoRuns(t *testing.T) {
	m := addManagement(newFixture(t))
	m.answers["logs"] = drawBytes(300_000)
	m.startRun()
	m.advanceTime(time.Second)
	hasRestarted := false
	_, err := m.callAgent("logs", 30*time.Second, func(size int) {
		if size > 0 && !hasRestarted {
			hasRestarted, m.answers["logs"] = true, make([]byte, 300_000)
			m.startRun()
		}
	})
	require.ErrorIs(t, err, transfer.ErrChanged)
}

func TestDownloadResumesThroughLossOutageAndTakeover(t *testing.T) {
	m := addManagement(newOnDemandFixture(t))
	m.objects["release"] = drawBytes(3_000_003)
	m.startIdleRun()
	m.loseDatagrams(0.05)
	var outageEnd media.Instant
	data, duration := m.readDownload(m.core.StartDownload(m.now, "release", 77, false), time.Minute, func(size int) {
		if size > 1_000_000 && outageEnd == 0 {
			outageEnd = m.now.Add(10 * time.Second)
			m.owner.RestartNodes()
		}
		m.isOffline = m.now < outageEnd
	})
	t.Log(duration)
	require.True(t, bytes.Equal(m.objects["release"][77:], data))
}

func TestUnmeteredDownloadUsesNoOtherModem(t *testing.T) {
	m := addManagement(newOnDemandFixture(t))
	m.isCapturing, m.objects["release"] = false, drawBytes(1_000_000)
	m.setModems(bond.ModemConfig{}, bond.ModemConfig{IsUnmetered: true}, bond.ModemConfig{})
	m.startRun()
	m.core.SetPathUp(m.now, 1, false)
	d := m.core.StartDownload(m.now, "release", 0, true)
	m.advanceTime(10 * time.Second)
	require.False(t, m.core.HasUnmeteredPath())
	require.Zero(t, m.messageCount)

	m.core.SetPathUp(m.now, 1, true)
	totals := m.measurePathBytes(func() { m.readDownload(d, time.Minute, nil) })
	require.Greater(t, totals[1], 1_000_000)
	require.Less(t, totals[0]+totals[2], 10_000)
}

// limitLink gives one direction of each path a queue of bytesPerSecond, and returns the longest wait in one.
func (f *fixture) limitLink(toOwner bool, bytesPerSecond int) (maxWait *time.Duration) {
	maxWait, busyUntil := new(time.Duration), make([]media.Instant, len(f.delays))
	f.editFlight = func(sent *flight) bool {
		if sent.toOwner == toOwner {
			busyUntil[sent.path] = max(busyUntil[sent.path], f.now).Add(time.Duration(len(sent.datagram)) * time.Second / time.Duration(bytesPerSecond))
			*maxWait = max(*maxWait, busyUntil[sent.path].Sub(f.now))
			sent.arrivesAt = sent.arrivesAt.Add(busyUntil[sent.path].Sub(f.now))
		}
		return true
	}
	return maxWait
}

func TestTransfersDoNotDelayWatchedVideo(t *testing.T) {
	for name, toOwner := range map[string]bool{"upload": true, "download": false} {
		t.Run(name, func(t *testing.T) {
			m := addManagement(newFixture(t))
			m.delays = m.delays[:1]
			m.objects["release"], m.answers["logs"] = drawBytes(500_000), drawBytes(500_000)
			m.limitLink(toOwner, 125_000)
			m.startRun()
			m.advanceTime(5 * time.Second)
			first := len(m.frames)
			if toOwner {
				_, err := m.callAgent("logs", 20*time.Second, nil)
				require.NoError(t, err)
			} else {
				m.readDownload(m.core.StartDownload(m.now, "release", 0, false), 20*time.Second, nil)
			}
			m.drainSpool()
			m.frames = m.frames[first:]
			m.requireAllLive(100 * time.Millisecond)
			require.Len(t, m.sessions, 1)
		})
	}
}

func TestDownloadKeepsTheQueueOfASlowDownlinkShort(t *testing.T) {
	m := addManagement(newFixture(t))
	m.delays, m.owner.Demand, m.objects["release"] = m.delays[:1], 0, drawBytes(4_000_000)
	maxWait := m.limitLink(false, 500_000)
	m.startRun()
	m.advanceTime(5 * time.Second)
	_, duration := m.readDownload(m.core.StartDownload(m.now, "release", 0, false), time.Minute, nil)
	t.Log(duration, *maxWait)
	require.Less(t, *maxWait, 200*time.Millisecond)
}

func TestAnswerArrivesSlowlyOverALinkThatVideoFills(t *testing.T) {
	for _, bytesPerSecond := range []int{20_000, 35_000} {
		t.Run(fmt.Sprint(bytesPerSecond), func(t *testing.T) {
			m := addManagement(newFixture(t))
			m.delays, m.answers["logs"] = m.delays[:1], drawBytes(20*wire.ChunkSize)
			m.limitLink(true, bytesPerSecond)
			m.startRun()
			m.advanceTime(10 * time.Second)
			start, startCount := m.now, m.messageCount
			answer, err := m.callAgent("logs", 30*time.Second, nil)
			require.NoError(t, err)
			require.Equal(t, m.answers["logs"], answer)
			t.Log(m.now.Sub(start))
			require.LessOrEqual(t, m.messageCount-startCount, 2+int(m.now.Sub(start)/starvedChunkInterval))
		})
	}
}
