package core

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/talk"
	"example.com/fieldcam/internal/wire"
)

const speechPacketDuration = 20 * time.Millisecond

// playedPacket is a packet of talkFixture, whose data has the instant of its capture.
type playedPacket struct {
	talk                 media.TalkID
	capturedAt, playedAt media.Instant
	data                 []byte
}

func (p playedPacket) getAge() time.Duration { return p.playedAt.Sub(p.capturedAt) }

// talker holds a key.
type talker struct {
	*talk.Transmission
	startedAt  media.Instant
	isSpeaking bool
	status     client.TalkStatus
	states     []client.TalkState
}

// talkFixture connects talk.Transmissions to a fixture's owner, and is the agent's output.
type talkFixture struct {
	*fixture
	talkers      []*talker
	played       []playedPacket
	opensAt      media.Instant
	alertQueries []wire.AlertQuery
}

func newTalkFixture(t *testing.T) *talkFixture {
	f := &talkFixture{fixture: newFixture(t)}
	f.config.SpeechOutput = f
	f.owner.OnAgentMessage = func(_ media.CameraID, message []byte) {
		if receipt, isReceipt := wire.ParseSpeechReceipt(message); isReceipt {
			f.talkers[receipt.Talk].HandleReceipt(f.now, receipt)
		} else if query, isQuery := wire.ParseAlertQuery(message); isQuery {
			f.alertQueries = append(f.alertQueries, query)
		}
	}
	f.startRun()
	f.advanceTime(3 * time.Second)
	return f
}

func (f *talkFixture) Prepare() (bool, error) { return f.now < f.opensAt, nil }

func (f *talkFixture) FindOtherSpeaker(media.Instant) string { return "" }

func (f *talkFixture) Play(packet speech.Packet) bool {
	if packet.Data != nil {
		capturedAt := media.Instant(binary.BigEndian.Uint64(packet.Data[1:]))
		require.LessOrEqual(f.t, packet.CapturedAt, capturedAt, "the bound on the capture time is wrong")
		require.Less(f.t, f.now.Sub(capturedAt), media.MaxSpeechAge)
		f.played = append(f.played, playedPacket{packet.Talk, capturedAt, f.now, packet.Data})
	}
	return true
}

func (f *talkFixture) pressKey(speaker string) *talker {
	t := &talker{Transmission: talk.NewTransmission(f.now, media.TalkID(len(f.talkers)), speaker), startedAt: f.now, isSpeaking: true}
	f.talkers = append(f.talkers, t)
	return t
}

func (f *talkFixture) advanceTalks(duration time.Duration) {
	const celt20msHeader = 0xf8
	for end := f.now.Add(duration); f.now < end; f.advanceTime(stepInterval) {
		for _, t := range f.talkers {
			if t.status.IsFinal {
				continue
			}
			if elapsed := f.now.Sub(t.startedAt); t.isSpeaking && elapsed > 0 && elapsed%speechPacketDuration == 0 {
				data := binary.BigEndian.AppendUint64([]byte{celt20msHeader}, uint64(f.now.Add(-speechPacketDuration)))
				require.NoError(f.t, t.AddPacket(f.now, elapsed-speechPacketDuration, append(data, make([]byte, 51)...)))
			}
			for _, message := range t.Poll(f.now) {
				f.owner.GetGroup().SendSpeech(f.owner.Key.Camera, message)
			}
			t.status = t.GetStatus(f.now)
			t.states = slices.Compact(append(t.states, t.status.State))
		}
	}
}

func (f *talkFixture) releaseKey(t *talker) client.TalkStatus {
	t.isSpeaking = false
	for t.End(f.now, ""); !t.status.IsFinal; {
		f.advanceTalks(stepInterval)
	}
	return t.status
}

// requireRecording checks that each talk was played in order, and that the owner has exactly what was played, at its time.
func (f *talkFixture) requireRecording() {
	f.advanceTime(2 * time.Second)
	f.drainSpool()
	for index := 1; index < len(f.played); index++ {
		if previous, next := f.played[index-1], f.played[index]; previous.talk == next.talk {
			require.Greater(f.t, next.capturedAt, previous.capturedAt)
		}
	}
	count := 0
	for _, sequence := range slices.Sorted(maps.Keys(f.otherFrames)) {
		if frame := f.otherFrames[sequence]; frame.Track == media.TrackSpeech {
			record, err := media.ParseSpeechRecord(frame.Payload)
			require.NoError(f.t, err)
			for _, packet := range record.Packets {
				require.Equal(f.t, f.played[count].data, packet.Data)
				require.Equal(f.t, f.played[count].talk, record.Talk)
				require.LessOrEqual(f.t, packet.Offset()+packet.Duration(), media.MaxSpeechRecordDuration)
				require.LessOrEqual(f.t, frame.CaptureTime.Add(packet.Offset()).Sub(f.owner.ToClusterTime(f.played[count].playedAt)).Abs(), frame.TimeUncertainty+time.Millisecond)
				count++
			}
		}
	}
	require.Len(f.t, f.played, count)
}

func TestSpeechIsPlayedWholeThroughShortFaults(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*talkFixture)
		maxAge      time.Duration
	}{
		"none": {func(*talkFixture) {}, 130 * time.Millisecond},
		"the faster path fails": {func(f *talkFixture) {
			f.editFlight = func(sent *flight) bool { return sent.path != 0 }
		}, 130 * time.Millisecond},
		"all paths lose 300 ms": {func(f *talkFixture) {
			f.isOffline = true
			f.advanceTalks(300 * time.Millisecond)
			f.isOffline = false
		}, 650 * time.Millisecond},
		"all paths hold 400 ms": {func(f *talkFixture) {
			releaseAt := f.now.Add(400 * time.Millisecond)
			f.editFlight = func(sent *flight) bool {
				sent.arrivesAt = max(sent.arrivesAt, releaseAt)
				return true
			}
		}, 550 * time.Millisecond},
		"the owner restarts": {func(f *talkFixture) { f.owner.RestartNodes() }, 750 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTalkFixture(t)
			speaker := f.pressKey("ana")
			f.advanceTalks(time.Second)
			assert.Equal(t, client.TalkReceiving, speaker.status.State)
			assert.Equal(t, "ana", f.core.GetSpeaker(f.now))
			test.injectFault(f)
			f.advanceTalks(2 * time.Second)
			status := f.releaseKey(speaker)
			assert.True(t, status.IsComplete, status.Message)
			assert.Equal(t, status.SpokenMs, status.PlayedMs)
			assert.EqualValues(t, status.SpokenMs/speechPacketDuration.Milliseconds(), len(f.played))
			for _, packet := range f.played {
				require.LessOrEqual(t, packet.getAge(), test.maxAge)
			}
			assert.Empty(t, f.core.GetSpeaker(f.now))
			f.requireRecording()
		})
	}
}

func TestSpeechThatANetworkHasHeldIsNotPlayed(t *testing.T) {
	f := newTalkFixture(t)
	releaseAt := f.now.Add(4 * time.Second)
	f.editFlight = func(sent *flight) bool {
		sent.arrivesAt = max(sent.arrivesAt, releaseAt)
		return true
	}
	speaker := f.pressKey("ana")
	f.advanceTalks(time.Second)
	assert.Equal(t, client.TalkNotReceiving, speaker.status.State)
	assert.Equal(t, "The unit confirmed none of 1.0 s", f.releaseKey(speaker).Message)
	f.advanceTalks(5 * time.Second)
	assert.Empty(t, f.played)
}

func TestSpeechOnADownlinkWithAStandingDelayIsReportedAsLate(t *testing.T) {
	f := newTalkFixture(t)
	f.editFlight = func(sent *flight) bool {
		if !sent.toOwner {
			sent.arrivesAt = sent.arrivesAt.Add(1200 * time.Millisecond)
		}
		return true
	}
	f.owner.AdvanceEpoch() // The new session has never had a prompt ack.
	f.advanceTime(15 * time.Second)
	speaker := f.pressKey("ana")
	f.advanceTalks(3 * time.Second)
	assert.Equal(t, client.TalkLate, speaker.status.State)
	assert.Empty(t, f.played)
}

func TestTheAgentGivesTheFloorToOneTalkAtATime(t *testing.T) {
	f := newTalkFixture(t)
	first := f.pressKey("ana")
	f.advanceTalks(500 * time.Millisecond)
	other, sameAccount := f.pressKey("ben"), f.pressKey("ana")
	f.advanceTalks(1500 * time.Millisecond)
	assert.Equal(t, "ana is talking to this unit", other.status.Message)
	assert.Equal(t, []client.TalkState{client.TalkConnecting, client.TalkBusy}, sameAccount.states)

	// The key is pressed again before the end of the first talk has been played.
	first.isSpeaking = false
	first.End(f.now, "")
	second := f.pressKey("ana")
	f.advanceTalks(time.Second)
	assert.True(t, first.status.IsComplete, first.status.Message)

	// Its node dies, and the speaker goes on through another.
	second.status.IsFinal = true
	third := f.pressKey("ana")
	f.advanceTalks(2 * time.Second)
	assert.Equal(t, client.TalkReceiving, third.status.State)
	third.status.IsFinal = true
	f.advanceTalks(media.MaxSpeechAge)
	last := f.pressKey("ben")
	f.advanceTalks(time.Second)
	assert.True(t, f.releaseKey(last).IsComplete)

	var order []media.TalkID
	for _, packet := range f.played {
		order = append(order, packet.talk)
	}
	assert.Equal(t, []media.TalkID{0, 3, 4, 5}, slices.Compact(order))
	f.requireRecording()
}

func TestAUnitIsNotOfflineWhileItLooksForItsNewOwner(t *testing.T) {
	f := newTalkFixture(t)
	speaker := f.pressKey("ana")
	f.advanceTalks(time.Second)
	f.owner.RestartNodes()
	f.isOffline = true
	f.advanceTalks(2 * time.Second)
	assert.Equal(t, []client.TalkState{client.TalkConnecting, client.TalkReceiving, client.TalkNotReceiving}, speaker.states)
	f.advanceTalks(2 * time.Second)
	assert.Equal(t, client.TalkOffline, speaker.status.State)
}

func TestACrashLosesLittleOfTheSpeechThatWasPlayed(t *testing.T) {
	f := newTalkFixture(t)
	speaker := f.pressKey("ana")
	f.advanceTalks(1900 * time.Millisecond)
	speaker.status.IsFinal, f.disk, f.flights = true, f.disk.CrashClone(vfs.CrashCloneCfg{}), nil
	f.startRun()
	f.drainSpool()
	recordedCount := 0
	for _, frame := range f.otherFrames {
		if record, err := media.ParseSpeechRecord(frame.Payload); err == nil {
			recordedCount += len(record.Packets)
		}
	}
	assert.InDelta(t, len(f.played), recordedCount, float64(200*time.Millisecond/speechPacketDuration))
}

func TestSpeechWaitsForAnOutputThatIsOpening(t *testing.T) {
	f := newTalkFixture(t)
	f.opensAt = f.now.Add(400 * time.Millisecond)
	speaker := f.pressKey("ana")
	f.advanceTalks(2 * time.Second)
	assert.True(t, f.releaseKey(speaker).IsComplete)
	assert.InDelta(t, 0, f.played[0].playedAt.Sub(f.opensAt), float64(20*time.Millisecond))
	assert.Equal(t, speaker.startedAt, f.played[0].capturedAt)
	assert.InDelta(t, speechPacketDuration, f.played[1].playedAt.Sub(f.played[0].playedAt), float64(10*time.Millisecond))
}

func TestAProvisionalDeviceGetsNoSpeech(t *testing.T) {
	f := newTalkFixture(t)
	f.owner.EditRecord(func(r *record.Record) {
		r.ProvisionalSpools, r.EnrolledSpool, r.Epoch = []media.SpoolID{r.EnrolledSpool}, r.EnrolledSpool+1, r.Epoch+1
	})
	f.advanceTime(10 * time.Second)
	require.True(t, f.core.Status(f.now).Session.Provisional)
	speaker := f.pressKey("ana")
	f.advanceTalks(time.Second)
	assert.Equal(t, client.TalkUnapproved, speaker.status.State)
	assert.Empty(t, f.played)
}

func TestSpeechKeepsItsPromisesUnderRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newTalkFixture(t), rand.New(rand.NewPCG(seed, 0))
			drawDuration := func(limit time.Duration) time.Duration {
				return time.Duration(random.Int64N(int64(limit))).Truncate(stepInterval)
			}
			var heldUntil [2]media.Instant
			lossRatio, jitter := random.Float64()*0.3, 1+drawDuration(300*time.Millisecond)
			f.editFlight = func(sent *flight) bool {
				sent.arrivesAt = max(sent.arrivesAt.Add(drawDuration(jitter)), heldUntil[sent.path])
				return random.Float64() >= lossRatio
			}
			for range 30 {
				switch random.IntN(8) {
				case 0, 1:
					f.pressKey([]string{"ana", "ben"}[random.IntN(2)])
				case 2:
					heldUntil[random.IntN(2)] = f.now.Add(drawDuration(3 * time.Second))
				case 3:
					f.isOffline = !f.isOffline && random.IntN(2) == 0
				case 4:
					f.owner.AdvanceEpoch()
				case 5:
					if len(f.talkers) > 0 {
						speaker := f.talkers[random.IntN(len(f.talkers))]
						speaker.isSpeaking = false
						speaker.End(f.now, "")
					}
				}
				f.advanceTalks(drawDuration(1500 * time.Millisecond))
			}
			for _, speaker := range f.talkers {
				f.releaseKey(speaker)
			}
			f.editFlight = nil
			f.requireRecording()
			playedMs := map[media.TalkID]int64{}
			for _, packet := range f.played {
				playedMs[packet.talk] += speechPacketDuration.Milliseconds()
			}
			for id, speaker := range f.talkers {
				require.LessOrEqual(t, speaker.status.PlayedMs, playedMs[media.TalkID(id)], "the speaker was told of more than was played")
			}
		})
	}
}

func TestAnAlertIsReceivedOnlyWithItsDurableAckAndQueriedUntilItIsAcknowledged(t *testing.T) {
	f := newTalkFixture(t)
	f.owner.IsMeshDown = true
	for _, kind := range []media.MarkerKind{media.MarkerBookmark, media.MarkerAlert} {
		_, err := f.core.Capture(f.now, Sample{Track: media.TrackEvent, Keyframe: true, Captured: f.now, Payload: media.Marker{Kind: kind, PressID: 7}.Encode()})
		require.NoError(t, err)
	}
	f.advanceTime(3 * time.Second)
	require.Len(t, f.core.ListAlerts(), 1)
	assert.Zero(t, f.core.ListAlerts()[0].ReceivedAt)
	assert.Empty(t, f.alertQueries)

	require.NoError(t, f.core.Close())
	f.startRun()
	f.owner.IsMeshDown = false
	f.owner.AdvanceEpoch()
	f.advanceTime(5 * time.Second)
	alert := f.core.ListAlerts()[0]
	assert.Equal(t, media.PressID(7), alert.Press)
	assert.NotZero(t, alert.ReceivedAt)
	require.Greater(t, len(f.alertQueries), 2)
	assert.Equal(t, []media.Sequence{alert.Sequence}, f.alertQueries[0].Sequences)

	f.owner.GetGroup().SendAlertAnswer(f.owner.Key.Camera, wire.AlertAnswer{Alerts: []wire.AlertAcknowledgement{{Sequence: alert.Sequence, Time: 5, Actor: "ana"}}})
	f.advanceTime(time.Second)
	assert.Equal(t, "ana", f.core.ListAlerts()[0].AcknowledgedBy)
	f.alertQueries = nil
	f.advanceTime(time.Minute)
	assert.Empty(t, f.alertQueries)
}
