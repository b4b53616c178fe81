package promises

import "time"

type footageRequest struct {
	// replay is the client's last one, and has the requested range.
	replay            *replay
	time, completedAt time.Duration
}

// checkFootageRequests requires that each request completes, and that its replay then has every recorded frame of the range.
func checkFootageRequests(h *History, report reportFunc) {
	for _, request := range h.footageRequests {
		p := request.replay
		if p.camera.hasRevokeRequest {
			continue
		}
		if request.completedAt == never {
			report("the request of %v for [%v, %v) at %v never completed", p.camera, p.start, p.end, request.time)
			continue
		}
		isReplayed := map[identity]bool{}
		for _, replayed := range p.frames {
			isReplayed[replayed.identity] = true
		}
		for _, f := range p.camera.devices[0].frames {
			if f.isInFinalReplay && (timeRange{p.start, p.end}).containsTime(f.recordedAt, 0) && !isReplayed[f.identity] {
				report("the request of %v at %v completed at %v without %v, acknowledged at %v", p.camera, request.time, request.completedAt, f, f.ackedAt)
				break
			}
		}
	}
}
