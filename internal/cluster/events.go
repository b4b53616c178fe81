package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"os"
	"strconv"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/wait"
)

const eventPollInterval = 100 * time.Millisecond

// The actions of an Event.
const (
	ActionBackup      = "cluster.backup"
	ActionRestore     = "cluster.restore"
	ActionPromote     = "cluster.promote"
	ActionShowToken   = "cluster.token"
	ActionRotateToken = "cluster.rotate"
	ActionJoin        = "node.join"
)

// Event is an administrative action that does not pass through the API. It is committed with its change, and
// stays in the control state until a node has it in its audit log.
type Event struct {
	Time   time.Time `json:"time"`
	Node   string    `json:"node"`
	Actor  string    `json:"actor"`
	Action string    `json:"action"`
	Detail string    `json:"detail,omitempty"`
}

var eventSchema = control.Schema[Event]{Prefix: "events/", Version: 1}

func (e Event) newPutOp() control.Op {
	e.Time = time.Now()
	return eventSchema.PutOp(rand.Text(), e)
}

// newCommandEventOp records a command that this process runs on node's host.
func newCommandEventOp(node config.Node, action, detail string) control.Op {
	account := cmp.Or(os.Getenv("SUDO_USER"), os.Getenv("LOGNAME"), strconv.Itoa(os.Getuid()))
	return Event{Node: node.Name, Actor: "host:" + account, Action: action, Detail: detail}.newPutOp()
}

// ForwardEvents passes each Event to record while this node leads etcd, until ctx ends. It deletes an event
// once record has returned nil, so a failure in between repeats the event and loses none.
func (c *Cluster) ForwardEvents(ctx context.Context, record func(context.Context, Event) error) {
	events := control.NewTable(control.TableConfig[Event]{Store: c.store, Schema: eventSchema, Logger: c.config.Logger})
	defer events.Close()
	for wait.Sleep(ctx, eventPollInterval) == nil {
		if events.Len() == 0 || !c.IsLeader() || c.store.Sync(ctx) != nil {
			continue
		}
		for _, row := range events.Rows() {
			if record(ctx, row.Value) != nil {
				break
			}
			for err := control.ErrUnavailable; err != nil && ctx.Err() == nil; {
				_, err = c.store.Commit(ctx, eventSchema.DeleteOp(row.Name))
			}
		}
	}
}
