package h264

var (
	EncodePictures = encodePictures
	SplitPictures  = splitPictures
	IsSlice        = isSlice
)
