package sim

import (
	"context"
	"net"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/sim/scenario"
)

const (
	// segmentSize is the most that one read returns, so that bytes arrive steadily as on a real link.
	segmentSize = 1500
	// burstDuration lets a reader make up for the time by which a sleep overran.
	burstDuration = 10 * time.Millisecond
)

// downlink limits the total read rate of one viewer's connections.
type downlink struct {
	limiter       *rate.Limiter
	dialUnlimited dialFunc
}

// newDownlink limits the connections of dial, or of a net.Dialer if that is nil.
func newDownlink(kbps float64, dial dialFunc) downlink {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	bytesPerSecond := scenario.BytesPerSecond(kbps)
	return downlink{rate.NewLimiter(rate.Limit(bytesPerSecond), max(segmentSize, int(bytesPerSecond*burstDuration.Seconds()))), dial}
}

func (d downlink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := d.dialUnlimited(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return limitedConnection{connection, d.limiter}, nil
}

type limitedConnection struct {
	net.Conn
	limiter *rate.Limiter
}

func (c limitedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), segmentSize)])
	time.Sleep(c.limiter.ReserveN(time.Now(), count).Delay())
	return count, err
}
