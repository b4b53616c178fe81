package deterministic

import (
	"slices"

	"example.com/fieldcam/internal/media"
)

// incarnationHistory verifies that a successor knows where the live sequences end. If it grants a lower incarnation than an earlier
// epoch has shown, a viewer of that one drops every later frame.
type incarnationHistory struct{ shown, granted []epochIncarnation }

type epochIncarnation struct {
	epoch       media.Epoch
	incarnation media.Incarnation
}

func (c *camera) noteShownFrame(epoch media.Epoch, sequence media.Sequence) {
	c.gateways.checkShownFrame(sequence)
	c.addIncarnation(&c.incarnations.shown, epochIncarnation{epoch, sequence.Incarnation().WithSeries(media.SeriesMain)})
}

func (c *camera) noteGrant(epoch media.Epoch, incarnation media.Incarnation) {
	c.addIncarnation(&c.incarnations.granted, epochIncarnation{epoch, incarnation})
}

func (c *camera) addIncarnation(list *[]epochIncarnation, added epochIncarnation) {
	if slices.Contains(*list, added) {
		return
	}
	*list = append(*list, added)
	for _, shown := range c.incarnations.shown {
		for _, granted := range c.incarnations.granted {
			if shown.epoch < granted.epoch && shown.incarnation > granted.incarnation {
				c.sim.reportViolation("contradicted_sequence", "camera %d: %+v is shown, and %+v granted", c.id, shown, granted)
			}
		}
	}
}
