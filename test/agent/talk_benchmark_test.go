package agent_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/scenario"
	"example.com/fieldcam/test/talktest"
)

// timedLoudspeaker notes when each packet of talktest.EncodeTone is played.
type timedLoudspeaker struct {
	mutex    sync.Mutex
	playedAt map[int]time.Time
}

func (l *timedLoudspeaker) Prepare() (bool, error) { return false, nil }

func (l *timedLoudspeaker) FindOtherSpeaker(media.Instant) string { return "" }

func (l *timedLoudspeaker) Play(packet speech.Packet) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if packet.Data != nil {
		l.playedAt[talktest.FindIndex(packet.Data)] = time.Now()
	}
	return true
}

// takeDelays returns the time from the capture of each packet's first sample until it was played.
func (l *timedLoudspeaker) takeDelays(startedAt time.Time) (delays []time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, playedAt := range l.playedAt {
		delays = append(delays, playedAt.Sub(startedAt)-time.Duration(index)*talktest.PacketDuration)
	}
	clear(l.playedAt)
	return delays
}

// BenchmarkTalkDelay talks to 20 watched cameras of a scenario at once, in 8 presses of 4 s each. The delay includes the
// connection that each press opens. The agents run in the emulator, and the nodes are processes.
func BenchmarkTalkDelay(b *testing.B) {
	for _, name := range []string{"three-modems", "weak-coverage", "handover"} {
		b.Run(name, func(b *testing.B) { measureTalkDelay(b, "../../scenarios/"+name+".json") })
	}
}

func measureTalkDelay(b *testing.B, scenarioPath string) {
	const cameraCount, pressCount, pressDuration, warmUpDuration = 20, 8, 4 * time.Second, 5 * time.Second
	spec, err := scenario.Load(scenarioPath)
	require.NoError(b, err)
	cluster := clustertest.Start(b, localcluster.Options{})
	api, config := newClient(b, cluster), emulator.Config{}
	for _, node := range cluster.Nodes() {
		config.Nodes = append(config.Nodes, node.IngestAddress)
	}
	cameras, viewer := emulator.New(config), api.NewViewer(client.ViewerConfig{})
	defer viewer.Close()
	loudspeakers := map[client.CameraID]*timedLoudspeaker{}
	for index, camera := range plan.Build(spec).Cameras[:cameraCount] {
		keys, err := api.AddCameras(b.Context(), client.NewCamera{Name: fmt.Sprint("Unit ", index)})
		require.NoError(b, err)
		loudspeakers[keys[0].ID] = &timedLoudspeaker{playedAt: map[int]time.Time{}}
		cameras.AddDevice(emulator.DeviceConfig{
			StreamKey: keys[0].StreamKey, Plan: camera, Source: emulator.NewModelSource(camera, media.Instant(time.Hour)), SpeechOutput: loudspeakers[keys[0].ID],
		})
		viewer.Subscribe(keys[0].ID, func(*client.LiveFrame) {})
	}
	talktest.FindIndex(nil) // It encodes the tone.
	ctx, cancel := context.WithCancel(b.Context())
	var emulation, speakers sync.WaitGroup
	defer emulation.Wait()
	defer cancel()
	emulation.Go(func() { require.NoError(b, cameras.Run(ctx, media.Now())) })
	time.Sleep(warmUpDuration)

	var mutex sync.Mutex
	var delays []time.Duration
	var spokenMs, confirmedMs int64
	for camera, loudspeaker := range loudspeakers {
		speakers.Go(func() {
			for range pressCount {
				speaker := talktest.StartSpeaker(b, api, camera)
				time.Sleep(pressDuration)
				status := speaker.ReleaseKey()
				mutex.Lock()
				delays, spokenMs, confirmedMs = append(delays, loudspeaker.takeDelays(speaker.StartedAt)...), spokenMs+status.SpokenMs, confirmedMs+status.PlayedMs
				mutex.Unlock()
			}
		})
	}
	speakers.Wait()
	slices.Sort(delays)
	for unit, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(float64(delays[int(share*float64(len(delays)-1))].Milliseconds()), unit)
	}
	b.ReportMetric(100*float64(len(delays))*float64(talktest.PacketDuration.Milliseconds())/float64(spokenMs), "played-%")
	b.ReportMetric(100*float64(confirmedMs)/float64(spokenMs), "confirmed-%")
}

// BenchmarkTalkThroughTakeover reports the speech that a real agent does not play, and its largest age, when the owner fails.
func BenchmarkTalkThroughTakeover(b *testing.B) {
	for _, fault := range []string{"kill", "pause"} {
		for _, state := range []string{"watched", "unwatched", "idle"} {
			b.Run(fault+"/"+state, func(b *testing.B) { measureTalkThroughTakeover(b, fault, state) })
		}
	}
}

func measureTalkThroughTakeover(b *testing.B, fault, state string) {
	cluster := clustertest.Start(b, localcluster.Options{})
	c := addCamera(b, newClient(b, cluster))
	c.startAgent("--source", generateClip(b, "baseline"), "--loop")
	c.waitUntilConnected()
	detail, err := c.api.GetCamera(b.Context(), c.id)
	require.NoError(b, err)
	config := cluster.ClientConfig()
	config.Addresses = slices.Delete(config.Addresses, detail.OwnerNode-1, detail.OwnerNode)
	api, err := client.New(config)
	require.NoError(b, err)
	defer api.Close()
	switch state {
	case "watched":
		viewer := api.NewViewer(client.ViewerConfig{})
		defer viewer.Close()
		viewer.Subscribe(c.id, func(*client.LiveFrame) {})
	case "idle":
		require.NoError(b, api.SetCameraUpload(b.Context(), c.id, client.UploadSettings{Policy: client.UploadOnDemand}))
	}
	time.Sleep(4 * time.Second)
	listener, speaker := c.startListener(), talktest.StartSpeaker(b, api, c.id)
	speaker.WaitUntilPlayed(1300 * time.Millisecond)
	require.NoError(b, map[string]func(int) error{"kill": cluster.Kill, "pause": cluster.Pause}[fault](detail.OwnerNode-1))
	speaker.WaitUntilPlayed(3 * time.Second)
	status, maxAgeMs := speaker.ReleaseKey(), int64(0)
	for _, line := range listener.ListLines() {
		maxAgeMs = max(maxAgeMs, line.AgeMs)
	}
	b.ReportMetric(float64(status.SpokenMs-status.PlayedMs), "lost-ms")
	b.ReportMetric(float64(maxAgeMs), "max-age-ms")
}
