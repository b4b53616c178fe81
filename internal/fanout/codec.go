package fanout

import "example.com/fieldcam/internal/media"

// canDecode reports whether the viewer accepts the codec of the newest picture of a video series.
func (c *cursor) canDecode(series media.Series) bool {
	return c.options.Codecs.Contains(c.stream.caches[series].codec)
}

// canUseLowRate reports whether the low rate may replace the main video. A viewer who decodes neither keeps asking for the
// low rate, because only its frames show that its codec has changed.
func (c *cursor) canUseLowRate() bool {
	return c.acceptsSeries(media.SeriesLow) && (c.canDecode(media.SeriesLow) || !c.canDecode(media.SeriesMain))
}

// FindUnsupportedCodec returns the name of the codec of subscription id's main video if the viewer does not accept it,
// and otherwise "".
func (v *Viewer) FindUnsupportedCodec(id SubscriptionID) string {
	index := v.findCursor(id)
	if index < 0 || v.cursors[index].options.Codecs == media.AllVideoCodecs {
		return ""
	}
	c := v.cursors[index]
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	if c.canDecode(media.SeriesMain) {
		return ""
	}
	return c.stream.caches[media.SeriesMain].codec.String()
}
