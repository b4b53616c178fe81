package emulator

import (
	"encoding/json"
	"errors"
	"log/slog"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/settings"
	"example.com/fieldcam/internal/settings/trial"
	"example.com/fieldcam/internal/wire"
)

// modelSourceURL stands for a device's Source, which cannot be replaced.
const modelSourceURL = "rtsp://model"

// remoteSettings is the core.Manager and the trial.Host of a device, which counts as a vehicle of its own. The bitrates and
// the source delay take effect, and the other settings are locked.
type remoteSettings struct {
	device *Device
	// records outlast a run, as the file does on a vehicle.
	records     trial.Records
	manager     *trial.Manager
	agentConfig core.Config
	// now is the time of the current call of the manager.
	now, nextPollAt, videoCapturedAt media.Instant
}

// startRun follows the creation of the device's agent from agentConfig.
func (r *remoteSettings) startRun(now media.Instant, agentConfig core.Config) error {
	r.manager = trial.NewManager(r, r.records, slog.New(slog.DiscardHandler))
	r.now, r.nextPollAt, r.agentConfig = now, media.Never, agentConfig
	local := config.Vehicle{
		Cameras: []config.Camera{{Source: modelSourceURL, MinBitrateKbps: agentConfig.MinBitrate / 1000, MaxBitrateKbps: agentConfig.MaxBitrate / 1000}},
		Locked:  append(config.Locks{"source", "low_source", "no_audio"}, config.RemoteVehicleSettings...),
	}
	err := r.manager.Load(now, local, []string{""}, func(vehicle config.Vehicle) error {
		if len(r.records) == 0 {
			return nil
		}
		return r.ApplyVehicle(vehicle)
	})
	r.device.agent.SetReport(wire.TopicSettings, r.manager.GetTopicReport(0))
	return err
}

func (r *remoteSettings) HandleDesiredState(now media.Instant, topic wire.Topic, revision uint64, document []byte) {
	if topic != wire.TopicSettings {
		r.device.agent.SetReport(topic, wire.TopicReport{Revision: revision})
		return
	}
	r.manager.Receive("", revision, document)
	r.nextPollAt = now
}

func (r *remoteSettings) HandleCall(now media.Instant, id wire.ReadID, method string, _ []byte) {
	answer, err := json.Marshal(r.manager.ListSettings(0))
	if method != settings.ListMethod {
		answer, err = r.device.answerCall(now, method)
	}
	r.device.agent.AnswerCall(now, id, answer, err)
}

// pollTrial adds nothing to the vehicle's deadline, since frames and statuses cause polls.
func (r *remoteSettings) pollTrial(now media.Instant) {
	if now < r.nextPollAt {
		return
	}
	if r.now, r.nextPollAt = now, media.Never; r.manager.Poll(now) {
		r.nextPollAt = now.Add(trial.PollInterval)
	}
	r.device.agent.SetReport(wire.TopicSettings, r.manager.GetTopicReport(0))
}

func (r *remoteSettings) CheckVehicle(vehicle config.Vehicle) error {
	if camera := vehicle.Cameras[0]; camera.MinBitrateKbps > camera.MaxBitrateKbps {
		return errors.New("min_bitrate_kbps is above max_bitrate_kbps")
	}
	return nil
}

func (r *remoteSettings) ApplyVehicle(vehicle config.Vehicle) error {
	next, camera := r.agentConfig, vehicle.Cameras[0]
	if next.MaxBitrate, next.SourceDelay = camera.MaxBitrateKbps*1000, camera.SourceDelay; next.MinBitrate != 0 {
		next.MinBitrate = max(1, camera.MinBitrateKbps*1000)
	}
	return r.device.agent.Reconfigure(r.now, next)
}

func (r *remoteSettings) ReadHealth() []trial.Health {
	health := trial.Health{IsWatched: r.device.agent.IsWatched()}
	health.WorkedAt[trial.SignalConnection], health.WorkedAt[trial.SignalVideo] = r.device.agent.GetContactTime(), r.videoCapturedAt
	health.WorkedAt[trial.SignalSpool] = r.now
	return []trial.Health{health}
}

func (r *remoteSettings) SaveRecords(records trial.Records) error {
	r.records = records
	return nil
}
