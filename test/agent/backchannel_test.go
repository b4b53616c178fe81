package agent_test

import (
	"bytes"
	"encoding/binary"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/g711"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
	"example.com/fieldcam/test/talktest"
)

// cameraLoudspeaker collects what an rtspCamera receives on its backchannel.
type cameraLoudspeaker struct {
	mutex   sync.Mutex
	packets []*rtp.Packet
	session *gortsplib.ServerSession
}

func (l *cameraLoudspeaker) addSession(session *gortsplib.ServerSession) {
	if medias := session.Medias(); len(medias) != 3 { // Like GStreamer, it needs all tracks.
		return
	}
	session.OnPacketRTPAny(func(_ *description.Media, _ format.Format, packet *rtp.Packet) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.packets, l.session = append(l.packets, packet.Clone()), session
	})
}

// takePackets waits for 25 packets.
func (l *cameraLoudspeaker) takePackets(t *testing.T) (packets []*rtp.Packet, session *gortsplib.ServerSession) {
	waitUntil(t, "the camera receives speech", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if packets, session = l.packets, l.session; len(packets) >= 25 {
			l.packets = nil
		}
		return len(packets) >= 25
	})
	return packets, session
}

func checkG711Tone(t *testing.T, packets []*rtp.Packet, isMuLaw bool) {
	var encoded []byte
	for index, packet := range packets {
		if encoded = append(encoded, packet.Payload...); index > 0 && !packet.Marker {
			require.Equal(t, packets[index-1].Timestamp+uint32(len(packets[index-1].Payload)), packet.Timestamp)
		}
	}
	var aLaw g711.Alaw
	var muLaw g711.Mulaw
	aLaw.Unmarshal(encoded)
	muLaw.Unmarshal(encoded)
	samples := map[bool][]byte{false: aLaw, true: muLaw}[isMuLaw]
	assert.InEpsilon(t, talktest.ToneHz, talktest.MeasureFrequency(convertToSamples(samples, binary.BigEndian), 8000), 0.04)
}

func checkAACTone(t *testing.T, packets []*rtp.Packet, aac *format.MPEG4Audio) {
	depacketizer, err := aac.CreateDecoder()
	require.NoError(t, err)
	var frames mpeg4audio.ADTSPackets
	for _, packet := range packets {
		units, err := depacketizer.Decode(packet)
		require.NoError(t, err)
		frames = append(frames, &mpeg4audio.ADTSPacket{Type: aac.Config.Type, SampleRate: aac.Config.SampleRate, ChannelConfig: 1, AU: units[0]})
	}
	stream, err := frames.Marshal()
	require.NoError(t, err)
	decoder := exec.Command("ffmpeg", "-v", "error", "-xerror", "-f", "aac", "-i", "-", "-f", "s16le", "-")
	decoder.Stdin = bytes.NewReader(stream)
	samples, err := decoder.Output()
	require.NoError(t, err)
	assert.InEpsilon(t, talktest.ToneHz, talktest.MeasureFrequency(convertToSamples(samples, binary.LittleEndian), aac.Config.SampleRate), 0.04)
}

func TestSpeechReachesTheBackchannelOfAnRTSPCamera(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	api, clip := newClient(t, cluster), generateClip(t, "baseline")
	muLaw := &format.G711{MULaw: true, SampleRate: 8000, ChannelCount: 1}
	aac := &format.MPEG4Audio{PayloadTyp: 97, SizeLength: 13, IndexLength: 3, IndexDeltaLength: 3,
		Config: &mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 16000, ChannelConfig: 1}}
	startCamera := func(t *testing.T, formats ...format.Format) (loudspeaker *cameraLoudspeaker, location string) {
		address := agenttest.AllocateAddress()
		return &startRTSPCameraWithBackchannel(t, address, clip, formats, nil).loudspeaker, "rtsp://" + rtspCredentials + "@" + address + "/stream"
	}
	talkToCamera := func(t *testing.T, formats ...format.Format) (*cameraLoudspeaker, *talktest.Speaker) {
		c := addCamera(t, api)
		loudspeaker, location := startCamera(t, formats...)
		c.startAgent("--source", location)
		c.waitUntilConnected()
		return loudspeaker, talktest.StartSpeaker(t, api, c.id)
	}
	requireRefusal := func(t *testing.T, speaker *talktest.Speaker, reason string) {
		status, err := speaker.WaitForEnd()
		require.NoError(t, err)
		require.Equal(t, client.TalkNoOutput, status.State)
		require.Contains(t, status.Detail, reason)
	}
	runConcurrently(t, map[string]func(*testing.T){
		"in mu-law, again after the camera has closed it": func(t *testing.T) {
			loudspeaker, _ := talkToCamera(t, aac, muLaw)
			packets, session := loudspeaker.takePackets(t)
			checkG711Tone(t, packets, true)
			session.Close()
			for next := session; next == session; {
				_, next = loudspeaker.takePackets(t)
			}
		},
		"in A-law": func(t *testing.T) {
			loudspeaker, speaker := talkToCamera(t, &format.G711{PayloadTyp: 8, SampleRate: 8000, ChannelCount: 1})
			speaker.WaitUntilPlayed(time.Second)
			packets, _ := loudspeaker.takePackets(t)
			checkG711Tone(t, packets, false)
		},
		"in Opus": func(t *testing.T) {
			loudspeaker, _ := talkToCamera(t, &format.Opus{PayloadTyp: 98, ChannelCount: 2})
			packets, _ := loudspeaker.takePackets(t)
			for index, packet := range packets[1:] {
				require.Greater(t, talktest.FindIndex(packet.Payload), talktest.FindIndex(packets[index].Payload))
			}
		},
		"in AAC": func(t *testing.T) {
			loudspeaker, _ := talkToCamera(t, aac)
			packets, _ := loudspeaker.takePackets(t)
			checkAACTone(t, packets, aac)
		},
		"but not in G.722": func(t *testing.T) {
			_, speaker := talkToCamera(t, &format.G722{})
			requireRefusal(t, speaker, "takes only G722 at 8000 Hz; set its audio output to G.711")
		},
		"but not without one": func(t *testing.T) {
			_, speaker := talkToCamera(t)
			requireRefusal(t, speaker, "the camera offers no ONVIF backchannel")
		},
		"through a gateway": func(t *testing.T) {
			gateway, err := cluster.AddGateway(t.Context(), "gateway")
			require.NoError(t, err)
			require.NoError(t, gateway.Start(t.Context()))
			defer gateway.Kill()
			loudspeaker, location := startCamera(t, muLaw)
			key, err := api.AddGatewayCamera(t.Context(), client.NewGatewayCamera{NewCamera: client.NewCamera{Name: "Gate"}, URL: location})
			require.NoError(t, err)
			c := &camera{device: &device{t: t}, api: api, id: key.ID, period: client.NewTimeRange(time.Now().Add(-time.Minute), time.Now().Add(time.Hour))}
			c.waitForBackfill(1)
			speaker := talktest.StartSpeaker(t, api, key.ID)
			packets, _ := loudspeaker.takePackets(t)
			checkG711Tone(t, packets, true)
			speaker.ReleaseKey()
			c.replaySpeech(len(packets) / 2)
		},
	})
}
