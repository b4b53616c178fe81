package source

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/agent/source/rtmp"
	"example.com/fieldcam/internal/preauth"
	"example.com/fieldcam/internal/wait"
)

// publishTimeout limits the time from a connection's start to its acceptance. It exceeds readTimeout, so that an encoder
// that reconnects outlasts its own dead connection.
const publishTimeout = 2 * readTimeout

// rtmpListeners has the process's open listeners, which the sources with the same address share.
// Lock order: this mutex, then rtmpListener.mutex.
var rtmpListeners struct {
	sync.Mutex
	open []*rtmpListener
}

// rtmpRoute receives the publishers of one path, or of every path if that is empty.
type rtmpRoute struct {
	path       string
	publishers chan rtmpConnection
	// refusals has the reason why a connection to the port reached no route.
	refusals chan error
}

type rtmpConnection struct {
	net.Conn
	session *rtmp.Session
}

// rtmpListener authenticates the connections to one port, each on its own goroutine, and passes them to their routes.
type rtmpListener struct {
	guard      socketGuard
	cancel     context.CancelFunc
	socket     net.Listener
	goroutines sync.WaitGroup

	mutex  sync.Mutex
	routes []*rtmpRoute
}

// addRTMPRoute opens a listener for policy unless one is open, and adds route to it.
func addRTMPRoute(policy listenPolicy, route *rtmpRoute) (*rtmpListener, error) {
	rtmpListeners.Lock()
	defer rtmpListeners.Unlock()
	for _, l := range rtmpListeners.open {
		if l.guard.policy.address == policy.address && l.guard.policy.interfaceName == policy.interfaceName {
			l.mutex.Lock()
			l.routes = append(l.routes, route)
			l.mutex.Unlock()
			return l, nil
		}
	}
	l := &rtmpListener{guard: socketGuard{policy: policy}, routes: []*rtmpRoute{route}}
	config := net.ListenConfig{Control: l.guard.guardSocket}
	config.SetMultipathTCP(false) // Such a socket takes no filter.
	socket, err := config.Listen(context.Background(), "tcp", policy.formatAddress())
	if err != nil {
		l.guard.close()
		return nil, fmt.Errorf("the encoder publishes to the agent, so the URL needs a free port on this device: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	l.socket, l.cancel = preauth.NewListener(socket, preauth.MinBudgetBytes), cancel
	l.goroutines.Go(func() { l.acceptConnections(ctx) })
	rtmpListeners.open = append(rtmpListeners.open, l)
	return l, nil
}

// removeRoute closes the listener with its last route.
func (l *rtmpListener) removeRoute(route *rtmpRoute) {
	rtmpListeners.Lock()
	defer rtmpListeners.Unlock()
	l.mutex.Lock()
	l.routes = removeElement(l.routes, route)
	l.mutex.Unlock()
	if len(l.routes) == 0 {
		rtmpListeners.open = removeElement(rtmpListeners.open, l)
		l.cancel()
		l.socket.Close()
		l.goroutines.Wait()
		l.guard.close()
	}
}

func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}

func (l *rtmpListener) acceptConnections(ctx context.Context) {
	for ctx.Err() == nil {
		connection, err := l.socket.Accept()
		if err != nil {
			l.reportRefusal(err)
			_ = wait.Sleep(ctx, minReopenDelay) // The loop's condition checks ctx.
			continue
		}
		l.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, publishTimeout)
			defer cancel()
			if err := l.routeConnection(ctx, rtmpConnection{connection, rtmp.NewSession(connection)}); err != nil {
				connection.Close()
				l.reportRefusal(fmt.Errorf("refused the RTMP client %v: %w", connection.RemoteAddr(), err))
			}
		})
	}
}

// routeConnection returns nil once a route owns connection.
func (l *rtmpListener) routeConnection(ctx context.Context, connection rtmpConnection) error {
	stopInterrupt := context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) }) // It fails only on a closed socket.
	path, err := connection.session.ReadPublishPath()
	if err != nil {
		return err
	}
	route := l.findRoute(path)
	if route == nil {
		_ = connection.session.Reject() // The connection is closed in any case.
		return errors.New("it does not publish to the path and stream key of the source's URL")
	}
	if !stopInterrupt() {
		return ctx.Err()
	}
	preauth.FindConn(connection).LiftLimits()
	select {
	case route.publishers <- connection:
		return nil
	case <-ctx.Done():
		return errors.New("another encoder is publishing to its path")
	}
}

func (l *rtmpListener) findRoute(path string) *rtmpRoute {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, route := range l.routes {
		if route.path == "" || subtle.ConstantTimeCompare([]byte(path), []byte(route.path)) == 1 {
			return route
		}
	}
	return nil
}

func (l *rtmpListener) reportRefusal(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, route := range l.routes {
		select {
		case route.refusals <- err:
		default:
		}
	}
}
