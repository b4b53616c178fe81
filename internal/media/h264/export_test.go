package h264

const MaxInitialFailures = maxInitialFailures

var (
	EncodePictures = encodePictures
	SplitPictures  = splitPictures
	IsSlice        = isSlice
)
