// Package webhook posts signed messages about alerts, alarms and cameras to other systems, at least once, in the Standard Webhooks format.
//
//	audit log, alarms, directory -> detectors -> index.Table -> outbox -> lanes -> sender
//	                                                  ^--------- receipts -----------'
//
// The webhooks are rows of the control state. Everything else happens on the three index nodes, and needs no quorum. Each derives
// the events of alerts from its own audit log, and the first running one reports alarms and cameras. A replicated table has the events
// and the receipts of their delivery. Any index node sends what has no receipt, after a delay that leaves it to the one that delivered last.
//
// It imports audit, auth, control, mesh, fleet, incident, index, envproxy and the types of package client. Run owns one goroutine
// for the outbox, one that reads the audit log, one that saves the table, and one for each request. All exported methods are safe
// for concurrent use.
package webhook

import (
	"context"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

// Cameras is an index node's view of the cameras' connections.
type Cameras interface {
	// TakeConnectionChanges returns the cameras that have connected or gone offline since the last call.
	TakeConnectionChanges() []media.CameraID
	// GetConnection returns the state of a registered camera, and its last contact.
	GetConnection(media.CameraID) (client.CameraState, media.Timestamp)
	// IsComplete reports whether the view has the statuses of all running nodes, and this node a quorum.
	IsComplete() bool
}

// Config configures a Service. All fields are required.
type Config struct {
	Store   control.Store
	Index   *index.Service
	Audit   *audit.Log
	Fleet   *fleet.Registry
	Cameras Cameras
	// ListAlarms returns the present alarms, each of which has one of AlarmKinds.
	ListAlarms func() []client.Alarm
	AlarmKinds []client.AlarmKind
	// IsSuspended reports whether this cluster must send nothing, because it may be a copy of one that runs.
	IsSuspended func() bool
	// HasQuorum is the opposite of the Health.LacksQuorum that this node reports.
	HasQuorum func() bool
	// Secret is the same on every node. The signing keys are derived from it.
	Secret []byte
	// Now returns the cluster time.
	Now            func() media.Timestamp
	NodeName       string
	StateDirectory string
	// MaxEntries limits the events and receipts that this node keeps. One takes about 600 bytes.
	MaxEntries int
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service is one node's part of the webhooks.
type Service struct {
	config    Config
	endpoints *control.Table[endpoint]
	table     *index.Table[key, value]
	// wake tells the dispatcher of a change of endpoints or of inbox, and wakeFollower tells followAlerts of the former.
	wake, wakeFollower  chan struct{}
	hasEndpointsChanged atomic.Bool
	isUnsaved           atomic.Bool
	deliveries          atomic.Pointer[map[endpointID]client.WebhookDelivery]
	attemptCounts       *prometheus.CounterVec
	abandonedCount      prometheus.Counter

	refreshMutex sync.Mutex // It guards refreshedAt, and is held during a call of the store.
	refreshedAt  time.Time

	mutex sync.Mutex // A leaf lock, taken after that of table.
	// inbox has the entries that table has stored and the dispatcher has not applied. hasDropped is set if table has dropped any.
	inbox      []entry
	hasDropped bool
}

// New returns a Service with the events that were saved in config.StateDirectory. It follows the control state until Run returns.
func New(config Config) *Service {
	s := &Service{config: config, wake: make(chan struct{}, 1), wakeFollower: make(chan struct{}, 1)}
	s.deliveries.Store(&map[endpointID]client.WebhookDelivery{})
	s.endpoints = control.NewTable(control.TableConfig[endpoint]{Store: config.Store, Schema: schema, Logger: config.Logger,
		OnChange: func([]control.Change[endpoint]) {
			s.hasEndpointsChanged.Store(true)
			wait.Notify(s.wake)
			wait.Notify(s.wakeFollower)
		},
	})
	s.table = index.NewTable(config.Index, index.TableConfig[key, value]{
		Name: "webhooks-v1", Supersedes: value.supersedes,
		OnChange: func(entries []entry) { s.addToInbox(entries, false) },
		OnDrop:   func([]key) { s.addToInbox(nil, true) },
	})
	s.registerMetrics()
	if err := s.loadTable(); err != nil {
		config.Logger.Warn("ignored the saved webhook events", "file", s.getFilePath(), "error", err)
	}
	return s
}

func (s *Service) registerMetrics() {
	factory := promauto.With(s.config.Registerer)
	s.attemptCounts = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "fieldcam_webhook_attempts_total", Help: "Requests that this node has made to webhooks, by result.",
	}, []string{"result"})
	s.attemptCounts.WithLabelValues(resultDelivered)
	s.attemptCounts.WithLabelValues(resultFailed)
	s.abandonedCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "fieldcam_webhook_abandoned_events_total", Help: "Events that this index node has given up for a webhook, after a day or for lack of room.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fieldcam_webhook_pending_events", Help: "Deliveries that are outstanding, on an index node."},
		func() (count float64) {
			for delivery := range maps.Values(*s.deliveries.Load()) {
				count += float64(delivery.PendingCount)
			}
			return count
		})
}

func (s *Service) addToInbox(entries []entry, hasDropped bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inbox, s.hasDropped = append(s.inbox, entries...), s.hasDropped || hasDropped
	s.isUnsaved.Store(true)
	wait.Notify(s.wake)
}

func (s *Service) takeInbox() (entries []entry, hasDropped bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, hasDropped, s.inbox, s.hasDropped = s.inbox, s.hasDropped, nil, false
	return entries, hasDropped
}

// Run detects and delivers events until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.endpoints.Close()
	var workers sync.WaitGroup
	workers.Go(func() { s.followAlerts(ctx) })
	workers.Go(func() { s.runSaver(ctx) })
	newDispatcher(s).run(ctx)
	workers.Wait()
	s.saveTable()
	return nil
}

// isActive reports whether this node detects and sends. One that lacks the receipts of the others would repeat their messages.
func (s *Service) isActive() bool {
	return s.endpoints.Len() > 0 && s.config.Index.IsIndexNode() && s.table.IsMerged() && !s.config.IsSuspended()
}

// findStart returns the time before which no webhook gets any event.
func (s *Service) findStart(now media.Timestamp) media.Timestamp {
	start := now
	for _, row := range s.endpoints.Rows() {
		start = min(start, row.Value.getStart(now))
	}
	return max(start, now.Add(-retryPeriod))
}

// ListWebhooks returns the webhooks by name. Only an index node knows the state of their delivery.
func (s *Service) ListWebhooks() []client.Webhook {
	webhooks, deliveries := []client.Webhook{}, *s.deliveries.Load()
	for _, row := range s.endpoints.Rows() {
		e := row.Value
		webhooks = append(webhooks, client.Webhook{NewWebhook: e.NewWebhook, CreatedBy: e.CreatedBy, CreatedAt: e.CreatedAt, WebhookDelivery: deliveries[e.ID]})
	}
	return webhooks
}

// ListFailingWebhooks returns their names, on an index node.
func (s *Service) ListFailingWebhooks() (names []string) {
	deliveries := *s.deliveries.Load()
	for _, row := range s.endpoints.Rows() {
		if deliveries[row.Value.ID].Failing {
			names = append(names, row.Name)
		}
	}
	return names
}

// TestWebhook makes one attempt from this node to deliver a test message.
func (s *Service) TestWebhook(ctx context.Context, name string) (client.WebhookTestResult, error) {
	row, exists := s.endpoints.Get(strings.ToLower(name))
	if !exists {
		return client.WebhookTestResult{}, newNotFoundError(name)
	}
	if s.config.IsSuspended() {
		return client.WebhookTestResult{}, apierror.Errorf(apierror.Conflict, "a restored cluster sends no webhooks until it is promoted")
	}
	now, target := s.config.Now(), newSender(row.Value.NewWebhook)
	defer target.transport.CloseIdleConnections()
	test := newEvent(newEventID(client.WebhookTest, s.config.NodeName, now), subject{},
		client.WebhookMessage{Type: client.WebhookTest, Timestamp: now, Data: client.WebhookData{Node: s.config.NodeName}})
	if err := target.sendMessage(ctx, s.listSigningKeys(&row.Value), test.ID, test.Body, now.Time()); err != nil {
		return client.WebhookTestResult{Node: s.config.NodeName, Error: err.Error()}, nil
	}
	return client.WebhookTestResult{Delivered: true, Node: s.config.NodeName}, nil
}
