package cluster

import (
	"context"
	"crypto/rand"
	"errors"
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
	disk      *stateDisk
	template  member.Config
	running   *atomic.Pointer[member.Member]

	mutex sync.Mutex
	// record is always durable.
	record statedir.Membership
	// log is zero while the member has a leader, and if the stored member is unreadable.
	log          voters.Log
	isUnreadable bool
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
	if !member.Exists(template.Directory) {
		record.MemberName = ""
	}
	l := &localMember{node: node, directory: directory, template: template, running: running, record: record, offeredName: newMemberName(node)}
	l.disk = &stateDisk{directory: directory}
	if record.MemberName != "" {
		l.loadStoredLog()
	}
	return l, nil
}

func (l *localMember) getRecord() statedir.Membership {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.record
}

func (l *localMember) getConfig() member.Config {
	record, memberConfig := l.getRecord(), l.template
	memberConfig.Name, memberConfig.Lineage = record.MemberName, member.GetLineage(record.Position.JoinIndex)
	return memberConfig
}

// getStatus returns the part of the node's status that describes its member.
func (l *localMember) getStatus() voters.Status {
	lacksSpace := l.running.Load() == nil && !l.directory.HasFreeBytes(minJoiningBytes)
	l.mutex.Lock()
	status := voters.Status{Version: voters.StatusVersion, Node: l.node, MemberName: l.offeredName, Log: l.log, Committed: l.record.Committed}
	if time.Since(l.joinFailedAt) < joinRetryDelay || lacksSpace {
		status.MemberName = ""
	}
	storedName, isUnreadable, running := l.record.MemberName, l.isUnreadable, l.running.Load()
	l.mutex.Unlock()
	switch {
	case running != nil:
		status.State, status.MemberName, status.View = voters.MemberRunning, storedName, running.View()
		status.Committed = voters.MaxPosition(status.Committed, running.AppliedPosition())
	case storedName != "" && !isUnreadable:
		status.State = voters.MemberStored
	}
	return status
}

func (l *localMember) setLog(log voters.Log, isUnreadable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.log, l.isUnreadable = log, isUnreadable
}

func (l *localMember) loadStoredLog() {
	log, err := member.ReadStoredLog(l.getConfig())
	if err != nil {
		l.template.Logger.Error("the etcd member on disk is unreadable; this node will join as a learner", "error", err)
	}
	l.setLog(log, err != nil)
}

// refreshRunningLog reads the log of a running member if isNeeded, and otherwise clears it.
func (l *localMember) refreshRunningLog(ctx context.Context, isNeeded bool) (err error) {
	if running := l.running.Load(); running != nil {
		var log voters.Log
		if isNeeded {
			log, err = running.ReadLog(ctx)
		}
		l.setLog(log, false)
	}
	return err
}

// isFirstVoterAlone is voters.Log.IsFirstVoterAlone for the stored or running member. It is unknown while the member stops.
func (l *localMember) isFirstVoterAlone(ctx context.Context) (isAlone, isKnown bool) {
	running := l.running.Load()
	if running == nil {
		status := l.getStatus()
		return status.Log.IsFirstVoterAlone(), status.State == voters.MemberAbsent || status.Log.MemberName != ""
	}
	if len(running.View().ListVoterNames()) > 1 {
		return false, true
	}
	log, err := running.ReadLog(ctx) // The view lags while the member replays its log.
	return err == nil && log.IsFirstVoterAlone(), err == nil
}

func (l *localMember) mayBeFirstVoterAlone(ctx context.Context) bool {
	isAlone, isKnown := l.isFirstVoterAlone(ctx)
	return isAlone || !isKnown
}

// updateRecord writes the record as changed by change, and only then publishes the change.
func (l *localMember) updateRecord(change func(*statedir.Membership)) error {
	record := l.getRecord()
	change(&record)
	if err := l.directory.WriteMembership(record); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if record.MemberName != l.record.MemberName {
		l.log, l.isUnreadable = voters.Log{}, false
	}
	l.record = record
	return nil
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
	return errors.Join(err, l.discardMember(voters.LogPosition{}))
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
	return l.startMember(leader)
}

// resumeMember starts the stored member. Generation 0 thus marks a first node that has never run.
func (l *localMember) resumeMember(term uint64, peers map[control.NodeID]voters.Status) error {
	if err := member.RaiseTerm(l.getConfig(), term); err != nil {
		return err
	}
	if err := member.UpdatePeerAddresses(l.getConfig(), peers); err != nil {
		return err
	}
	if err := l.updateRecord(func(record *statedir.Membership) { record.Position.Generation++ }); err != nil {
		return err
	}
	return l.startMember(voters.View{})
}

// startMember starts the member in the record. leader is zero for one that has run before.
func (l *localMember) startMember(leader voters.View) error {
	memberConfig := l.getConfig()
	memberConfig.Peers, memberConfig.JoinIndex = leader.Members, leader.MaxIndex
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

// discardMember stops and deletes the member, and keeps committed in place of its log.
func (l *localMember) discardMember(committed voters.LogPosition) error {
	l.stopMember()
	if err := l.updateRecord(func(record *statedir.Membership) {
		record.MemberName, record.Committed = "", voters.MaxPosition(record.Committed, committed)
	}); err != nil {
		return err
	}
	return os.RemoveAll(l.template.Directory)
}
