package cluster

import (
	"crypto/rand"
	"errors"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/cluster/voters"
)

// joinRetryDelay is how long a node that failed to start a member makes no offer, so that the leader
// picks another node instead of one with a broken disk.
const joinRetryDelay = 2 * time.Second

// localMember is this node's etcd member and the durable record of it. Only the supervisor's
// goroutine starts and discards the member.
type localMember struct {
	node      control.NodeID
	directory *statedir.Directory
	template  member.Config
	running   *atomic.Pointer[member.Member]

	// writeMutex serializes writes of the record. Lock order: writeMutex, then mutex.
	writeMutex sync.Mutex
	mutex      sync.Mutex
	// In record, MemberName and Position are always durable.
	record       statedir.Membership
	offeredName  string
	joinFailedAt time.Time
}

func newMemberName(node control.NodeID) string {
	return voters.FormatMemberName(node, rand.Text()[:13])
}

func loadLocalMember(node control.NodeID, directory *statedir.Directory, template member.Config, running *atomic.Pointer[member.Member]) (*localMember, error) {
	record, err := directory.ReadMembership()
	if err != nil {
		return nil, err
	}
	if record.Witnessed == nil {
		record.Witnessed = map[control.NodeID]voters.DiskPosition{}
	}
	if !member.Exists(template.Directory) {
		record.MemberName = ""
	}
	return &localMember{node: node, directory: directory, template: template, running: running, record: record, offeredName: newMemberName(node)}, nil
}

// getStatus returns the node's status without its revision, and the name of the member on disk.
func (l *localMember) getStatus() (status voters.Status, storedName string) {
	l.mutex.Lock()
	status = voters.Status{Node: l.node, MemberName: l.offeredName, Position: l.record.Position, Witnessed: maps.Clone(l.record.Witnessed)}
	if time.Since(l.joinFailedAt) < joinRetryDelay {
		status.MemberName = ""
	}
	storedName = l.record.MemberName
	running := l.running.Load()
	l.mutex.Unlock()
	switch {
	case running != nil:
		status.State, status.MemberName, status.View = voters.MemberRunning, storedName, running.View()
	case storedName != "":
		status.State = voters.MemberStored
	}
	return status, storedName
}

// witnessPosition remembers the newest disk position of a peer.
func (l *localMember) witnessPosition(peer voters.Status) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.record.Witnessed[peer.Node].IsBefore(peer.Position) {
		l.record.Witnessed[peer.Node] = peer.Position
	}
}

// updateRecord writes the record as changed by change, and only then publishes the change.
func (l *localMember) updateRecord(change func(*statedir.Membership)) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	status, storedName := l.getStatus()
	record := statedir.Membership{MemberName: storedName, Position: status.Position, Witnessed: status.Witnessed}
	change(&record)
	if err := l.directory.WriteMembership(record); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.record.MemberName, l.record.Position = record.MemberName, record.Position
	return nil
}

// saveProgress saves what the node has witnessed, and advances a running member's generation.
func (l *localMember) saveProgress() error {
	return l.updateRecord(func(record *statedir.Membership) {
		if l.running.Load() != nil {
			record.Position.Generation++
		}
	})
}

// joinAsLearner starts a new member under the offered name, which leader lists.
func (l *localMember) joinAsLearner(name string, leader voters.View) error {
	err := l.createMember(name, leader)
	if err == nil {
		return nil
	}
	l.mutex.Lock()
	l.joinFailedAt = time.Now()
	l.mutex.Unlock()
	return errors.Join(err, l.discardMember())
}

func (l *localMember) createMember(name string, leader voters.View) error {
	if err := os.RemoveAll(l.template.Directory); err != nil {
		return err
	}
	if err := l.updateRecord(func(record *statedir.Membership) {
		record.MemberName, record.Position = name, voters.DiskPosition{JoinIndex: leader.MaxIndex}
	}); err != nil {
		return err
	}
	return l.startMember(leader.Members)
}

// resumeMember starts the stored member. Generation 0 thus marks a founder that has never run.
func (l *localMember) resumeMember() error {
	if err := l.updateRecord(func(record *statedir.Membership) { record.Position.Generation++ }); err != nil {
		return err
	}
	return l.startMember(nil)
}

// startMember starts the member in the record. peers is nil for one that has run before.
func (l *localMember) startMember(peers []voters.Member) error {
	status, storedName := l.getStatus()
	memberConfig := l.template
	memberConfig.Name, memberConfig.Peers = storedName, peers
	memberConfig.Lineage = member.GetLineage(status.Position.JoinIndex)
	started, err := member.Start(memberConfig)
	if err == nil {
		l.running.Store(started)
	}
	return err
}

// stopMember stops the running member. Its name is never offered again.
func (l *localMember) stopMember() {
	l.mutex.Lock()
	running := l.running.Swap(nil)
	if l.offeredName == l.record.MemberName {
		l.offeredName = newMemberName(l.node)
	}
	l.mutex.Unlock()
	if running != nil {
		running.Stop()
	}
}

// discardMember stops and deletes the member.
func (l *localMember) discardMember() error {
	l.stopMember()
	if err := l.updateRecord(func(record *statedir.Membership) { record.MemberName = "" }); err != nil {
		return err
	}
	return os.RemoveAll(l.template.Directory)
}
