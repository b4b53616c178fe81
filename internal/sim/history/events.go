package history

import (
	"slices"

	"example.com/fieldcam/internal/media"
)

func (h *History) writeRunEvents(w *lineWriter) {
	w.beginEvent("run").addInteger("version", h.selectVersion()).addInteger("origin_utc_us", int64(h.Origin)).
		addInstant("warmup_end_ns", h.WarmupEnd).addInstant("capture_end_ns", h.CaptureEnd).addInstant("end_ns", h.End).
		addInteger("node_memory_bytes", h.NodeMemoryBytes).endEvent()
	for _, camera := range h.Cameras {
		w.beginEvent("camera").addInteger("camera", int64(camera.ID)).addValue("group", camera.Group).addBool("on_demand", camera.IsOnDemand).endEvent()
		for _, instant := range camera.Reconnects {
			w.beginEvent("reconnect").addInteger("camera", int64(camera.ID)).addInstant("time_ns", instant).endEvent()
		}
	}
	for _, revocation := range h.Revocations {
		w.beginEvent("revoke").addValue("cameras", revocation.Cameras).
			addInstant("time_ns", revocation.Requested).addInstant("success_ns", revocation.Succeeded).endEvent()
	}
	for _, cell := range h.Cells {
		w.beginEvent("cell").addValue("name", cell.Name).addValue("utilization", cell.Utilization).endEvent()
	}
	for _, fault := range h.LinkFaults {
		w.beginEvent("link_fault").addValue("sites", fault.Sites).addInstant("time_ns", fault.Start).addInstant("end_ns", fault.End).endEvent()
	}
	for index, node := range h.Nodes {
		begin := func(eventType string) *lineWriter { return w.beginEvent(eventType).addInteger("node", int64(index)) }
		begin("node").addInteger("peak_rss_bytes", node.PeakRSSBytes).addInteger("cpu_ns", int64(node.CPUTime)).
			addInteger("site", int64(node.Site)).endEvent()
		for _, fault := range node.Faults {
			begin("fault").addValue("fault", fault.Type).addValue("disk", fault.Disk).
				addInstant("time_ns", fault.Start).addInstant("end_ns", fault.End).
				addInstant("recovered_ns", fault.Recovered).addBool("site_wide", fault.IsSiteWide).endEvent()
		}
		for _, crash := range node.Crashes {
			begin("crash").addValue("reason", crash.Reason).endEvent()
		}
	}
}

func (h *History) writeCameraEvents(w *lineWriter) {
	for _, camera := range h.Cameras {
		for index, device := range camera.Devices {
			device.writeEvents(func(eventType string) *lineWriter {
				return w.beginEvent(eventType).addInteger("camera", int64(camera.ID)).addInteger("device", int64(index))
			})
		}
	}
}

func (d *Device) writeEvents(begin func(eventType string) *lineWriter) {
	begin("uplink").addInteger("bytes", d.UplinkBytes).endEvent()
	if d.MeteredBytes != nil {
		begin("metered").addValue("bytes_by_second", d.MeteredBytes).endEvent()
	}
	for _, session := range d.Sessions {
		begin("session").addInstant("time_ns", session.Time).addInteger("epoch", int64(session.Epoch)).
			addDecimalString("owner", session.Owner).addInteger("owner_node", int64(session.OwnerNode)).endEvent()
	}
	for _, refusal := range d.Refusals {
		begin("refusal").addInstant("time_ns", refusal.Time).addValue("reason", refusal.Reason).endEvent()
	}
	for _, instant := range d.KeyframeRequests {
		begin("keyframe_request").addInstant("time_ns", instant).endEvent()
	}
	var index int64
	for _, frames := range d.Series {
		for i := range frames {
			frames[i].writeEvents(func(eventType string) *lineWriter { return begin(eventType).addInteger("frame", index) })
			index++
		}
	}
}

func (f *Frame) writeEvents(begin func(eventType string) *lineWriter) {
	capture := begin("capture").addInstant("time_ns", f.Captured).addInteger("size", int64(f.Size)).
		addBool("keyframe", f.IsKeyframe).addDecimalString("hash", uint64(f.Hash))
	if f.Track != media.TrackVideo {
		capture.addValue("track", f.Track.String())
	}
	capture.endEvent()
	if f.FirstSent != media.Never {
		begin("send").addInstant("time_ns", f.FirstSent).addDecimalString("sequence", uint64(f.Sequence)).endEvent()
	}
	if f.Acknowledged != media.Never {
		ack := begin("ack").addInstant("time_ns", f.Acknowledged).addDecimalString("sequence", uint64(f.Sequence)).
			addInteger("epoch", int64(f.AckEpoch)).addInteger("copies", int64(f.CopyCount))
		if f.IsArchived {
			ack.addValue("archived", true)
		}
		ack.endEvent()
	}
}

func (h *History) writeViewerEvents(w *lineWriter) {
	var id int64
	begin := func(eventType string) *lineWriter { return w.beginEvent(eventType).addInteger("subscription", id) }
	for _, camera := range h.Cameras {
		for _, s := range camera.Subscriptions {
			begin("subscribe").addInteger("viewer", int64(s.Viewer)).addInteger("camera", int64(camera.ID)).
				addBool("limited", s.IsLimited).addInstant("time_ns", s.Start).addInstant("end_ns", s.End).endEvent()
			s.writeEvents(begin)
			id++
		}
	}
}

func (s *Subscription) writeEvents(begin func(eventType string) *lineWriter) {
	gaps := s.Gaps
	for index, delivery := range s.Deliveries {
		for ; len(gaps) > 0 && gaps[0].DeliveryCount == index; gaps = gaps[1:] {
			begin("gap").addInstant("time_ns", delivery.Time).addDecimalString("start", uint64(gaps[0].Range.Start)).
				addDecimalString("end", uint64(gaps[0].Range.End)).endEvent()
		}
		begin("deliver").addInstant("time_ns", delivery.Time).addDecimalString("sequence", uint64(delivery.Sequence)).
			addInteger("epoch", int64(delivery.Epoch)).addBool("keyframe", delivery.IsKeyframe).
			addDecimalString("hash", uint64(delivery.Hash)).addBool("hidden", delivery.IsHidden).
			addInteger("playout_delay_ns", int64(delivery.PlayoutDelay)).endEvent()
	}
	for _, sample := range s.Samples {
		begin("sample").addInstant("time_ns", sample.Time).addBool("live", sample.IsLive).endEvent()
	}
}

func (h *History) writeReplayEvents(w *lineWriter) {
	var id int64
	for _, camera := range h.Cameras {
		for _, replay := range camera.ListReplays() {
			w.beginEvent("replay").addInteger("replay", id).addInteger("camera", int64(camera.ID)).
				addBool("final", replay == &camera.FinalReplay).addInstant("time_ns", replay.Requested).
				addInstant("first_frame_ns", replay.FirstFrame).addInteger("start_utc_us", int64(replay.Range.Start)).
				addInteger("end_utc_us", int64(replay.Range.End)).addValue("error", replay.Error).endEvent()
			for _, frame := range replay.Frames {
				w.beginEvent("replay_frame").addInteger("replay", id).addDecimalString("sequence", uint64(frame.Sequence)).
					addInteger("capture_utc_us", int64(frame.CaptureTime)).addBool("keyframe", frame.IsKeyframe).
					addDecimalString("hash", uint64(frame.Hash)).addBool("estimated", frame.IsEstimated).
					addInteger("uncertainty_ms", int64(frame.UncertaintyMs)).endEvent()
			}
			for _, gap := range replay.Gaps {
				w.beginEvent("replay_gap").addInteger("replay", id).addInteger("start_utc_us", int64(gap.Start)).
					addInteger("end_utc_us", int64(gap.End)).addValue("reason", gap.Reason).addValue("track", gap.Track.String()).endEvent()
			}
			for _, request := range camera.FootageRequests {
				if replay == &request.Replay {
					w.beginEvent("footage_request").addInteger("replay", id).addInstant("time_ns", request.Requested).
						addInstant("complete_ns", request.Completed).addInteger("bound_ns", int64(request.Bound)).endEvent()
				}
			}
			id++
		}
	}
}

func (h *History) writeConsoleEvents(w *lineWriter) {
	for index, alert := range h.Alerts {
		w.beginEvent("alert").addInteger("alert", int64(index)).addInteger("camera", int64(alert.Camera)).
			addInstant("time_ns", alert.Pressed).addInstant("ack_ns", alert.Acknowledged).endEvent()
	}
	for _, console := range h.Consoles {
		begin := func(eventType string) *lineWriter {
			return w.beginEvent(eventType).addInteger("console", int64(console.Index))
		}
		begin("console").addInstant("time_ns", console.Start).addInstant("end_ns", console.End).addBool("connected", console.IsConnected).endEvent()
		for index, arrival := range console.Alerts {
			if arrival.Time != media.Never {
				begin("console_alert").addInteger("alert", int64(index)).addInstant("time_ns", arrival.Time).addBool("shown", arrival.IsShown).endEvent()
			}
		}
		for _, sample := range console.Positions {
			begin("console_position").addInteger("camera_index", int64(sample.CameraIndex)).addInstant("time_ns", sample.Time).
				addInstant("capture_ns", sample.Captured).endEvent()
		}
	}
}

func (h *History) writeTimelineEvents(w *lineWriter) {
	var id int64
	for _, camera := range h.Cameras {
		for _, timeline := range camera.Timelines {
			w.beginEvent("timeline").addInteger("timeline", id).addInteger("camera", int64(camera.ID)).addInteger("node", int64(timeline.Node)).
				addInstant("time_ns", timeline.Requested).addInstant("answer_ns", timeline.Answered).endEvent()
			for _, part := range timeline.Ranges {
				w.beginEvent("timeline_range").addInteger("timeline", id).addInteger("start_utc_us", int64(part.Start)).
					addInteger("end_utc_us", int64(part.End)).addValue("state", part.State).endEvent()
			}
			id++
		}
		for _, holding := range camera.Holdings {
			for _, sequences := range holding.Sequences {
				w.beginEvent("holding").addInteger("camera", int64(camera.ID)).addInteger("node", int64(holding.Node)).
					addDecimalString("start", uint64(sequences.Start)).addDecimalString("end", uint64(sequences.End)).endEvent()
			}
		}
	}
}

// ListReplays returns the camera's replay events, those of its footage requests, and its final replay.
func (c *Camera) ListReplays() []*Replay {
	replays := slices.Clone(c.Replays)
	for _, request := range c.FootageRequests {
		replays = append(replays, &request.Replay)
	}
	return append(replays, &c.FinalReplay)
}
