package fanout_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/fanout/fanouttest"
	"example.com/fieldcam/internal/media"
)

func TestEitherMemberNamesTheNextOwner(t *testing.T) {
	for name, failOwner := range map[string]bool{"the replica takes over": true, "the owner hands over": false} {
		t.Run(name, func(t *testing.T) {
			fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
				for _, hub := range c.Hubs {
					hub.SetMembers(camera, 1, 1, 2, 0)
				}
				viewer := openViewer(c.Hubs[3], fanout.Subscription{})
				time.Sleep(10 * time.Second)
				c.PublishFrames(camera, 1, 1, 0, 5)
				requireFrames(t, viewer, 0, 0, 5)
				if failOwner {
					c.SetLinks(fanouttest.LinkDown, 1, 2, 3)
				} else {
					c.SetLinks(fanouttest.LinkDown, 2, 3)
					c.Hubs[1].SetMembers(camera, 2, 2, 1, 0)
					synctest.Wait()
					c.SetLinks(fanouttest.LinkDown, 1, 3)
				}
				c.Hubs[2].SetMembers(camera, 2, 2, 1, 0)
				c.SetLinks(fanouttest.LinkUp, 2, 3)
				time.Sleep(time.Second / 4) // The owner becomes late, or the lost subscription is renewed.
				c.PublishFrames(camera, 2, 2, 5, 8)
				requireFrames(t, viewer, 5, 5, 8)
			})
		})
	}
}

func TestSubscriptionOfAnEarlierEpochIsSentToTheOwner(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.Hubs[3].SetMembers(camera, 1, 1, 0, 0)
		c.Hubs[1].SetMembers(camera, 5, 2, 0, 0)
		c.PublishFrames(camera, 5, 2, 0, 3)
		requireFrames(t, openViewer(c.Hubs[3], fanout.Subscription{}), 0, 0, 3)
	})
}

func TestPromotedReplicaPublishesItsHistoryAfterTheOwnerNamedIt(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		c.SetRoute(camera, 1, 1)
		viewer := openViewer(c.Hubs[2], fanout.Subscription{})
		c.PublishFrames(camera, 1, 1, 0, 3)
		requireFrames(t, viewer, 0, 0, 3)
		c.Hubs[1].SetMembers(camera, 2, 2, 1, 0)
		synctest.Wait()
		c.PublishFrames(camera, 1, 2, 0, 5)
		c.Hubs[2].SetMembers(camera, 2, 2, 1, 0)
		requireFrames(t, viewer, 3, 3, 5)
	})
}

func TestOnlyCamerasInUseHaveAStream(t *testing.T) {
	fanouttest.Run(t, cacheBytes, func(t *testing.T, c *fanouttest.Cluster) {
		for id := range media.CameraID(1000) {
			c.SetRoute(id+1, 1, 1)
		}
		assert.Zero(t, c.Hubs[2].StreamCount())
		for range 2 {
			viewer := openViewer(c.Hubs[2], fanout.Subscription{})
			c.PublishFrames(camera, 1, 1, 0, 3)
			requireFrames(t, viewer, 0, 0, 3)
			viewer.Close()
			time.Sleep(2 * time.Minute)
			assert.Zero(t, c.Hubs[1].StreamCount()+c.Hubs[2].StreamCount())
		}
	})
}
