package bondlab

import (
	"fmt"
	"slices"
	"strings"

	"example.com/fieldcam/internal/sim/scenario"
)

// SweepCase is a scenario of 40 watched cameras for 60 s, in the JSON fragments that vary.
type SweepCase struct {
	Name string
	// Encoder has the camera group's fields, and each of Paths has one path's fields.
	Encoder      string
	Paths        []string
	Events       string
	CrossTraffic CrossTraffic
}

// Build returns the case as a scenario.
func (c SweepCase) Build() (*scenario.Scenario, error) {
	group := strings.TrimSuffix(`"group":"patrol","count":40,`+c.Encoder, ",")
	return scenario.Parse(fmt.Appendf(nil, `{"name":%q,"seed":1,"duration_s":60,"drain_s":600,"cameras":[{%s,"paths":[{%s}]}],
		"viewers":[{"group":"dispatch","count":40,"zipf_s":0}],"events":[%s]}`, c.Name, group, strings.Join(c.Paths, "},{"), c.Events))
}

// SwingingModem has the fields of the modem on which most cases are based.
const SwingingModem = swingingCapacity + `,"delay_ms":[30,60]`

const swingingCapacity = `"walk":{"step_ms":100,"step_kbps":150}`

// ListSweepCases returns cases that each take one path or encoder field far from its default.
func ListSweepCases() []SweepCase {
	const modem, adaptive = SwingingModem, `"min_bitrate_kbps":400`
	pair := func(fields string) []string { return []string{fields, fields} }
	triple := func(fields string) []string { return []string{fields, fields, fields} }
	change := func(fields string) string {
		return `{"at_s":10,"type":"link_change","duration_s":10,` + fields + `},{"at_s":35,"type":"link_change","duration_s":10,` + fields + `}`
	}
	return []SweepCase{
		{Name: "reference", Paths: pair(modem)},
		{Name: "coarse-walk", Paths: pair(`"walk":{}`)},
		{Name: "fast-walk", Paths: pair(`"walk":{"step_ms":50,"step_kbps":600}`)},
		{Name: "tight-constant", Paths: pair(`"kbps":[830,900]`)},
		{Name: "below-video-rate", Paths: []string{`"kbps":700`, `"kbps":500`}},
		{Name: "at-video-rate", Paths: []string{`"kbps":900`, `"kbps":600`}},
		{Name: "one-modem", Paths: []string{modem}},
		{Name: "one-modem-adaptive", Encoder: adaptive, Paths: []string{modem}},
		{Name: "six-narrow-modems", Paths: append(triple(`"kbps":[200,450]`), triple(`"kbps":[200,450]`)...)},
		{Name: "lan", Paths: []string{`"kbps":100000,"delay_ms":1,"jitter_ms":0,"loss":0`}},
		{Name: "delay-300", Paths: pair(swingingCapacity + `,"delay_ms":[250,350]`)},
		{Name: "delay-700", Paths: triple(swingingCapacity + `,"delay_ms":700`)},
		{Name: "delay-mixed", Paths: triple(swingingCapacity + `,"delay_ms":[10,500]`)},
		{Name: "jitter-30", Paths: pair(modem + `,"jitter_ms":30`)},
		{Name: "jitter-120", Paths: pair(modem + `,"jitter_ms":120`)},
		{Name: "jitter-600", Paths: triple(modem + `,"jitter_ms":600`)},
		{Name: "loss-0", Paths: pair(modem + `,"loss":0`)},
		{Name: "loss-5", Paths: pair(modem + `,"loss":0.05`)},
		{Name: "loss-20", Paths: triple(modem + `,"loss":0.2`)},
		{Name: "loss-20-ample", Paths: pair(`"kbps":10000,"loss":0.2,"delay_ms":[30,60]`)},
		{Name: "loss-20-delay-250", Paths: []string{`"kbps":20000,"loss":0.2,"delay_ms":250`}},
		{Name: "loss-10-single", Paths: pair(modem + `,"loss":0.1,"loss_burst":1`)},
		{Name: "loss-burst-20", Paths: pair(modem + `,"loss":0.03,"loss_burst":20`)},
		{Name: "reorder-2", Paths: pair(modem + `,"reorder":0.02`)},
		{Name: "reorder-30", Paths: pair(modem + `,"reorder":0.3`)},
		{Name: "duplicate-20", Paths: pair(modem + `,"duplicate":0.2`)},
		{Name: "queue-4", Paths: pair(modem + `,"queue_kb":4`)},
		{Name: "queue-10", Paths: pair(modem + `,"queue_kb":10`)},
		{Name: "queue-25", Paths: pair(modem + `,"queue_kb":25`)},
		{Name: "queue-2000", Paths: pair(modem + `,"queue_kb":2000`)},
		{Name: "mtu-1280", Paths: pair(modem + `,"mtu":1280`)},
		{Name: "mtu-1200", Paths: pair(modem + `,"mtu":1200`)},
		{Name: "mtu-576", Paths: pair(modem + `,"mtu":576`)},
		{Name: "outage-short", Paths: triple(modem + `,"outage":{"mean_interval_s":3,"duration_s":[0.1,0.6]}`)},
		{Name: "outage-total", Paths: triple(modem), Events: `{"at_s":1,"type":"link_outage","duration_s":10,"recover_within_s":5},
			{"at_s":21,"type":"link_outage","duration_s":10,"recover_within_s":5},{"at_s":41,"type":"link_outage","duration_s":10,"recover_within_s":5}`},
		{Name: "outage-long", Encoder: adaptive, Paths: pair(modem + `,"outage":{"mean_interval_s":20,"duration_s":[3,10],"new_address":false}`)},
		{Name: "third-lossy", Paths: append(pair(modem), modem+`,"loss":0.4`)},
		{Name: "third-slow", Paths: append(pair(modem), swingingCapacity+`,"delay_ms":2000`)},
		{Name: "third-narrow", Paths: append(pair(modem), `"kbps":30`)},
		{Name: "third-dead", Paths: append(pair(modem), modem+`,"loss":1`)},
		{Name: "third-flapping", Paths: append(pair(modem), modem+`,"outage":{"mean_interval_s":0.5,"duration_s":0.5}`)},
		{Name: "step-delay-100", Encoder: adaptive, Paths: pair(modem), Events: change(`"extra_delay_ms":100`)},
		{Name: "step-delay-600", Paths: triple(modem), Events: change(`"extra_delay_ms":600`)},
		{Name: "step-capacity", Paths: triple(modem), Events: change(`"paths":[0],"capacity_factor":0.03`)},
		{Name: "step-capacity-adaptive", Encoder: adaptive, Paths: pair(modem), Events: change(`"capacity_factor":0.25`)},
		{Name: "step-loss", Paths: triple(modem), Events: change(`"paths":[0],"loss":0.5`)},
		{Name: "bitrate-50", Encoder: `"bitrate_kbps":50`, Paths: pair(modem)},
		{Name: "bitrate-400", Encoder: `"bitrate_kbps":400`, Paths: triple(modem)},
		{Name: "bitrate-3000", Encoder: `"bitrate_kbps":3000`, Paths: pair(modem)},
		{Name: "bitrate-6000-adaptive", Encoder: `"bitrate_kbps":6000,` + adaptive, Paths: triple(modem)},
		{Name: "fps-5", Encoder: `"fps":5`, Paths: pair(modem)},
		{Name: "fps-60", Encoder: `"fps":60`, Paths: pair(modem)},
		{Name: "gop-0.5", Encoder: `"gop_s":0.5`, Paths: pair(modem)},
		{Name: "gop-4", Encoder: `"gop_s":4`, Paths: pair(modem)},
		{Name: "gop-10", Encoder: `"gop_s":10`, Paths: pair(modem)},
		{Name: "keyframe-30", Encoder: `"keyframe_ratio":30`, Paths: pair(modem)},
		{Name: "size-jitter-1", Encoder: `"size_jitter":1`, Paths: pair(modem)},
	}
}

// ListLongOutageCases returns cases in which all modems return after 40 s.
func ListLongOutageCases() []SweepCase {
	const outage = `{"at_s":5,"type":"link_outage","duration_s":40,"recover_within_s":2}`
	paths := slices.Repeat([]string{SwingingModem}, 3)
	return []SweepCase{
		{Name: "return-clean", Paths: paths, Events: outage},
		{Name: "return-lossy", Paths: paths, Events: outage + `,{"at_s":20,"type":"link_change","duration_s":40,"loss":0.3}`},
		{Name: "return-after-loss", Paths: paths, Events: `{"at_s":1,"type":"link_change","duration_s":10,"loss":0.7},` + outage},
	}
}

// ListSharedLinkCases returns cases with policers, with several cameras on each modem, and with the delay of other flows.
func ListSharedLinkCases() []SweepCase {
	const (
		modem       = SwingingModem
		wideModem   = `"walk":{"min_kbps":400,"max_kbps":6000,"step_ms":100,"step_kbps":300},"delay_ms":[30,60]`
		slowCameras = `"cameras_per_vehicle":3,"bitrate_kbps":1000`
		allTracks   = `,"low_bitrate_kbps":250,"low_fps":15,"audio_kbps":32`
		throttle    = `{"at_s":5,"type":"link_change","duration_s":10,"capacity_factor":0.06}`
		outage      = `{"at_s":5,"type":"link_outage","duration_s":20}`
	)
	repeat := func(count int, fields string) []string { return slices.Repeat([]string{fields}, count) }
	uploads := func(count int, algorithm TCPAlgorithm) CrossTraffic {
		return CrossTraffic{Uploads: slices.Repeat([]TCPAlgorithm{algorithm}, count)}
	}
	cases := []SweepCase{
		{Name: "policer-2", Paths: repeat(2, `"kbps":1200,"policer_kb":2`)},
		{Name: "policer-10", Paths: repeat(2, `"kbps":1200,"policer_kb":10`)},
		{Name: "policer-tight", Paths: repeat(2, `"kbps":900,"policer_kb":16`)},
		{Name: "policer-narrow", Paths: []string{`"kbps":1800`, `"kbps":128,"policer_kb":8`}},
		{Name: "policer-deep", Paths: []string{`"kbps":600,"policer_kb":500,"delay_ms":30`, `"kbps":1500,"policer_kb":100`}},
		{Name: "policer-lossy", Paths: repeat(2, `"kbps":1200,"policer_kb":10,"loss":0.1`)},
		{Name: "policer-far", Paths: repeat(2, `"kbps":1200,"policer_kb":10,"delay_ms":200`)},
		{Name: "policer-backlog", Paths: repeat(2, `"kbps":1500,"policer_kb":10`), Events: outage},
		{Name: "policer-adaptive", Encoder: `"min_bitrate_kbps":400`, Paths: repeat(2, `"kbps":600,"policer_kb":10`)},
		{Name: "policer-step", Paths: repeat(2, `"kbps":2000,"policer_kb":10`), Events: throttle},
		{Name: "policer-handover", Paths: repeat(3, `"kbps":1200,"policer_kb":10,"outage":{"mean_interval_s":20,"duration_s":[1,3]}`)},
		{Name: "policer-walk-5", Paths: repeat(3, modem+`,"policer_kb":5`)},
		{Name: "policer-walk-30", Paths: repeat(3, modem+`,"policer_kb":30`)},
		{Name: "fast-lossy-backlog", Paths: []string{`"kbps":30000,"loss":0.15`}, Events: outage},
		{Name: "cubic-one", Paths: []string{modem + `,"queue_kb":800,"loss":0`, modem, modem}, CrossTraffic: uploads(1, CUBIC)},
		{Name: "cubic-all", Paths: repeat(3, modem), CrossTraffic: uploads(3, CUBIC)},
		{Name: "cubic-lossless", Paths: repeat(2, `"kbps":2500,"loss":0`), CrossTraffic: uploads(2, CUBIC)},
		{Name: "cubic-tight", Paths: repeat(2, `"kbps":1500`), CrossTraffic: uploads(2, CUBIC)},
		{Name: "cubic-backlog", Paths: repeat(2, `"kbps":2000`), Events: outage, CrossTraffic: uploads(2, CUBIC)},
		{Name: "delay-3500", Paths: repeat(2, `"kbps":2000,"delay_ms":3500`)},
		{Name: "download-all", Paths: repeat(3, modem), CrossTraffic: CrossTraffic{HasDownloads: true}},
		{Name: "bbr-all", Paths: repeat(3, modem), CrossTraffic: uploads(3, BBR)},
		{Name: "bbr-tight", Paths: repeat(2, `"kbps":1500`), CrossTraffic: uploads(2, BBR)},
		{Name: "bbr-one-modem", Paths: []string{`"kbps":2800`}, CrossTraffic: uploads(1, BBR)},
		{Name: "bbr-shallow", Paths: repeat(2, `"kbps":2000,"queue_kb":20`), CrossTraffic: uploads(2, BBR)},
	}
	for _, vehicle := range []SweepCase{
		{Name: "vehicle-2", Encoder: `"cameras_per_vehicle":2`, Paths: repeat(3, modem)},
		{Name: "vehicle-3", Encoder: `"cameras_per_vehicle":3`, Paths: repeat(3, wideModem)},
		{Name: "vehicle-backlog", Encoder: slowCameras, Paths: repeat(2, `"kbps":2000,"queue_kb":80,"delay_ms":[30,60]`), Events: outage},
		{Name: "vehicle-narrow", Encoder: slowCameras + allTracks, Paths: repeat(2, `"kbps":600`)},
		{Name: "vehicle-policed", Encoder: `"cameras_per_vehicle":2`, Paths: repeat(2, `"kbps":2400,"policer_kb":10`)},
	} {
		separate := vehicle
		separate.Name += "-separate"
		separate.CrossTraffic.HasSeparateAgents = true
		cases = append(cases, vehicle, separate)
	}
	return cases
}

// ListBadModemCases returns the cases "reference" and "below-video-rate" with a random third modem.
func ListBadModemCases() (cases []SweepCase) {
	for index := range 30 {
		bad := drawBadModem(scenario.Seed(index))
		cases = append(cases,
			SweepCase{Name: fmt.Sprint("random-third-", index), Paths: []string{SwingingModem, SwingingModem, bad}},
			SweepCase{Name: fmt.Sprint("below-video-rate-third-", index), Paths: []string{`"kbps":700`, `"kbps":500`, bad}})
	}
	return cases
}

// drawBadModem returns the fields of a modem with a random mix of defects.
func drawBadModem(seed scenario.Seed) string {
	random := seed.NewRandom("bad modem")
	choose := func(options ...string) string { return options[random.IntN(len(options))] }
	return fmt.Sprintf(`%s,"delay_ms":%s,"jitter_ms":%s,"loss":%s,"loss_burst":%s,"queue_kb":%s`,
		choose(swingingCapacity, `"kbps":20`, `"kbps":100`, `"kbps":5000`, `"walk":{"min_kbps":1,"max_kbps":600}`),
		choose("5", "40", "400", "1100", "2500"), choose("5", "5", "300"), choose("0.01", "0.1", "0.3", "0.7"),
		choose("1", "3", "30"), choose("3", "150", "2000"))
}
