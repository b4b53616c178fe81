package sim

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
)

const sampleInterval = 100 * time.Millisecond

// viewer is one dispatcher.
type viewer struct {
	plan  *plan.Viewer
	feeds []*feed
	// dial is nil for a viewer with neither a link nor a read limit.
	dial dialFunc
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// feed records one subscription. The socket's reader writes its deliveries and gaps, and the
// sampling goroutine its samples.
type feed struct {
	camera        client.CameraID
	record        *history.Subscription
	subscription  atomic.Pointer[client.Subscription]
	deliveryCount atomic.Int64
}

func (r *run) addViewers() {
	for index, viewerPlan := range r.plan.Viewers {
		v := &viewer{plan: viewerPlan}
		if viewerPlan.Link != nil {
			v.dial = r.viewerLinks.AddLink(*viewerPlan.Link)
		}
		if viewerPlan.DownlinkKbps > 0 {
			v.dial = newDownlink(viewerPlan.DownlinkKbps, v.dial).dial
		}
		for _, feedPlan := range viewerPlan.Feeds {
			camera, settings := r.history.Cameras[feedPlan.Camera], r.plan.Cameras[feedPlan.Camera].Encoder
			duration := feedPlan.End.Sub(feedPlan.Start)
			record := &history.Subscription{
				Viewer: index, IsLimited: viewerPlan.DownlinkKbps > 0, Start: feedPlan.Start, End: feedPlan.End,
				Deliveries: make([]history.Delivery, 0, int(duration.Seconds()*settings.FPS)+2*settings.FramesPerGOP),
				Samples:    make([]history.Sample, 0, duration/sampleInterval+1),
			}
			camera.Subscriptions = append(camera.Subscriptions, record)
			v.feeds = append(v.feeds, &feed{camera: camera.ID, record: record})
		}
		r.viewers = append(r.viewers, v)
	}
}

// runViewer connects when the viewer's first feed starts, and disconnects when its last has closed.
func (r *run) runViewer(ctx context.Context, v *viewer) error {
	if !r.clock.waitUntil(ctx, v.feeds[0].record.Start) {
		return nil
	}
	config := r.getClientConfig(v.plan.NodeOrder)
	if v.dial != nil {
		config.DialContext = v.dial
	}
	api, err := client.New(config)
	if err != nil {
		return err
	}
	defer api.Close()
	connection := api.NewViewer(client.ViewerConfig{Tracks: []client.Track{client.TrackLowVideo, client.TrackAudio}})
	defer connection.Close()
	var feeds sync.WaitGroup
	for _, f := range v.feeds {
		if r.clock.waitUntil(ctx, f.record.Start) {
			feeds.Go(func() { r.runFeed(ctx, connection, f) })
		}
	}
	feeds.Wait()
	return nil
}

// runFeed keeps f open until its end. A feed that lasts to the end of capture stays open during the
// drain, so that what it is waiting for can complete.
func (r *run) runFeed(ctx context.Context, connection *client.Viewer, f *feed) {
	subscription := connection.Subscribe(f.camera, func(frame *client.LiveFrame) { f.recordDelivery(r.clock, frame) })
	defer subscription.Close()
	f.subscription.Store(subscription)
	if f.record.End < r.plan.Measured.End {
		r.clock.waitUntil(ctx, f.record.End)
	} else {
		<-ctx.Done()
	}
}

func (f *feed) recordDelivery(clock clock, frame *client.LiveFrame) {
	record := f.record
	if frame.Gap.Len() > 0 {
		record.Gaps = append(record.Gaps, history.Gap{DeliveryCount: len(record.Deliveries), Range: frame.Gap})
	}
	record.Deliveries = append(record.Deliveries, history.Delivery{
		Time:         clock.now(),
		Sequence:     frame.Sequence,
		Hash:         history.HashPayload(frame.Payload),
		Epoch:        frame.Epoch,
		IsKeyframe:   frame.IsKeyframe(),
		IsHidden:     frame.Track.IsVideo() && !frame.IsDisplayed,
		PlayoutDelay: frame.PlayoutDelay,
	})
	f.deliveryCount.Add(1)
}

// sampleMarks records the mark of every open feed.
func (r *run) sampleMarks() {
	now := r.clock.now()
	for _, v := range r.viewers {
		for _, f := range v.feeds {
			if f.record.Start <= now && now < f.record.End {
				f.record.Samples = append(f.record.Samples, f.readMark(r.clock))
			}
		}
	}
}

// readMark returns a mark that reflects no frame delivered after the sample's time.
func (f *feed) readMark(clock clock) history.Sample {
	for {
		deliveryCount := f.deliveryCount.Load()
		sample := history.Sample{Time: clock.now()}
		if subscription := f.subscription.Load(); subscription != nil {
			sample.IsLive = subscription.Mark() == client.MarkLive
		}
		if f.deliveryCount.Load() == deliveryCount {
			return sample
		}
	}
}
