package videoforms

// BuildH265Options returns ffmpeg's options for libx265 with further x265 parameters. Unless those say otherwise, there is a
// CRA picture every 15 frames, and no B-frame.
func BuildH265Options(parameters string) string {
	return "-c:v libx265 -preset veryfast -x265-params log-level=none:pools=1:frame-threads=1:info=0:keyint=15:min-keyint=15:scenecut=0:b-adapt=0:bframes=0:" +
		parameters + " "
}

// H265Forms lists the forms of H.265.
var H265Forms = []Form{
	newForm("h265-idr", ".ts", BuildH265Options("open-gop=0")),
	newForm("h265-cra-rasl", ".ts", BuildH265Options("bframes=3")),
	newForm("h265-idr-radl", ".mp4", BuildH265Options("bframes=3:open-gop=0:radl=2")+"-tag:v hvc1"),
	newForm("h265-main-10", ".mp4", BuildH265Options("bframes=2:repeat-headers=1")+"-pix_fmt yuv420p10le -tag:v hev1"),
	newForm("h265-slices-and-hashes", ".ts", BuildH265Options("ctu=16:slices=4:hash=1")),
	newForm("h265-sub-layers", ".ts", BuildH265Options("bframes=3:temporal-layers=1:scaling-list=default:log2-max-poc-lsb=4")),
	newForm("h265-changing-size", ".ts", BuildH265Options("bframes=2")+"-t 1 -s 160x96", BuildH265Options("bframes=2")+"-t 1 -output_ts_offset 1"),
	newForm("h265-fragmented", ".mp4", BuildH265Options("bframes=2")+"-map 1:a -c:a aac -movflags frag_keyframe+empty_moov"),
	newForm("h265-annex-b", ".h265", BuildH265Options("bframes=4:log2-max-poc-lsb=4")),
}
