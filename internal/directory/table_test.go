package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// testTable applies publications as the replicated table does.
type testTable struct {
	*table
	now   media.Timestamp
	parts map[partKey]*part
}

func newTestTable() *testTable {
	return &testTable{table: newTable(func(media.CameraID) {}), now: media.NewTimestamp(time.Now()), parts: map[partKey]*part{}}
}

func newPublisher(process mesh.ProcessID) *publisher {
	return &publisher{process: process, published: map[media.CameraID]*publishedStatus{}}
}

// publishStatuses returns the kinds of the changed parts. The node of from has the ID of its process.
func (t *testTable) publishStatuses(from *publisher, statuses ...Status) (kinds []partKind) {
	changed, _ := from.collectChanges(statuses)
	for _, entry := range changed {
		if stored := t.parts[entry.Key]; stored == nil || entry.Value.supersedes(stored, func() media.Timestamp { return t.now }) {
			t.parts[entry.Key] = entry.Value
			t.setPart(entry.Key, entry.Value)
		}
		kinds = append(kinds, entry.Key.getKind())
	}
	t.setPart(newPartKey(mesh.NodeID(from.process), partHeartbeat), &part{Time: t.now, Process: from.process})
	t.updateHeardProcesses(t.now)
	return kinds
}

func (t *testTable) readStatus(camera media.CameraID) Status {
	status, _ := t.getStatus(camera)
	return status
}

func TestOnlyTheChangedPartsOfAStatusArePublished(t *testing.T) {
	table, owner := newTestTable(), newPublisher(1)
	status := Status{
		Camera: 1, Connected: true, LastContact: table.now, LastVideo: table.now, Position: depot, PositionTime: table.now,
		AgentReportedAt: table.now, Agent: wire.AgentStatus{BacklogBytes: 5, Details: &wire.AgentDetails{Version: "1"}},
	}
	assert.ElementsMatch(t, []partKind{partContact, partPosition, partAgent, partDetails}, table.publishStatuses(owner, status))
	for _, step := range []struct {
		change   func()
		expected []partKind
	}{
		{func() { status.LastContact += 1000 }, nil},
		{func() { status.PositionTime++ }, []partKind{partPosition}},
		{func() { status.AgentReportedAt++ }, []partKind{partAgent}},
		{func() { status.Connected = false }, []partKind{partContact}},
		{func() { status.LastContact = status.LastContact.Add(time.Second) }, []partKind{partContact}},
	} {
		step.change()
		assert.Equal(t, step.expected, table.publishStatuses(owner, status))
	}
	assert.Equal(t, status, table.readStatus(1))
}

func TestNewOwnerInheritsWhatItHasNotSeen(t *testing.T) {
	table, former, owner := newTestTable(), newPublisher(1), newPublisher(2)
	details, now := &wire.AgentDetails{Run: 1, Version: "1.2.3"}, table.now
	table.publishStatuses(former, Status{
		Camera: 1, Connected: true, LastContact: now, LastVideo: now, Position: depot, PositionTime: now, Run: 1,
		AgentReportedAt: now, Agent: wire.AgentStatus{Details: details},
	})
	table.publishStatuses(owner, Status{Camera: 1, Connected: true, LastContact: now + 5, Run: 1, AgentReportedAt: now + 5})
	table.publishStatuses(former)
	assert.Equal(t, Status{
		Camera: 1, Connected: true, LastContact: now + 5, LastVideo: now, Position: depot, PositionTime: now, Run: 1,
		AgentReportedAt: now + 5, Agent: wire.AgentStatus{Details: details},
	}, table.readStatus(1))

	table.publishStatuses(owner, Status{Camera: 1, Connected: true, LastContact: now + 9, Run: 2, AgentReportedAt: now + 9})
	assert.Nil(t, table.readStatus(1).Agent.Details, "after a restart of the agent")
}

func TestFormerOwnerThatResumesDoesNotHideTheNewOne(t *testing.T) {
	table, former, owner := newTestTable(), newPublisher(1), newPublisher(2)
	table.publishStatuses(former, Status{Camera: 1, Epoch: 4, Connected: true, LastContact: table.now - 9e6})
	expected := Status{Camera: 1, Connected: true, LastContact: table.now, AgentReportedAt: table.now, Agent: wire.AgentStatus{BacklogBytes: 5}}
	current := expected
	current.Epoch = 5
	table.publishStatuses(owner, current)
	table.publishStatuses(former, Status{Camera: 1, Epoch: 4, LastContact: table.now + 9, AgentReportedAt: table.now + 9})
	assert.Equal(t, expected, table.readStatus(1))
}

func FuzzPartEncoding(f *testing.F) {
	changed, _ := newPublisher(7).collectChanges([]Status{{
		Camera: 1, Epoch: 3, Connected: true, Provisional: true, LastContact: 9e6, LastVideo: 8, Spool: 5, Run: 6, Position: depot, PositionTime: 7,
		AgentReportedAt: 4, Agent: wire.AgentStatus{BacklogBytes: 5, Modems: []wire.ModemStatus{{Name: "wwan0"}}, Details: &wire.AgentDetails{Run: 6}},
	}})
	for _, entry := range changed {
		data, err := entry.Value.MarshalBinary()
		require.NoError(f, err)
		var decoded part
		require.NoError(f, decoded.UnmarshalBinary(data))
		require.Equal(f, *entry.Value, decoded)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded part
		if decoded.UnmarshalBinary(data) == nil {
			_, err := decoded.MarshalBinary()
			require.NoError(t, err)
			(&cameraParts{&decoded, &decoded, &decoded, &decoded}).joinStatus(1)
		}
	})
}

func TestBackwardStepOfClusterTimeHidesNoReport(t *testing.T) {
	for name, next := range map[string]mesh.ProcessID{"same owner": 1, "another owner": 2} {
		table, owner := newTestTable(), newPublisher(1)
		table.publishStatuses(owner, Status{Camera: 1, Connected: true, LastContact: table.now, LastVideo: table.now})
		if table.now = table.now.Add(-time.Hour); next != owner.process {
			owner = newPublisher(next)
		}
		expected := Status{Camera: 1, LastContact: table.now, LastVideo: table.now}
		table.publishStatuses(owner, expected)
		assert.Equal(t, expected, table.readStatus(1), name)
	}
}

func TestCamerasOfASilentOrReplacedProcessAreNotConnected(t *testing.T) {
	for name, endProcess := range map[string]func(*testTable){
		"silence":       func(table *testTable) { table.now = table.now.Add(4 * time.Second) },
		"backward step": func(table *testTable) { table.now = table.now.Add(-time.Hour) },
		"restart": func(table *testTable) {
			table.setPart(newPartKey(mesh.NodeID(1), partHeartbeat), &part{Time: table.now, Process: 2})
		},
	} {
		table := newTestTable()
		table.publishStatuses(newPublisher(1), Status{Camera: 1, Connected: true, LastContact: table.now})
		assert.True(t, table.readStatus(1).Connected)
		endProcess(table)
		table.updateHeardProcesses(table.now)
		assert.False(t, table.readStatus(1).Connected, name)
	}
}

func TestOrphanedBacklogIsListedUntilItsOwnSpoolReports(t *testing.T) {
	reporter := Status{Camera: 1, AgentReportedAt: 20, Agent: wire.AgentStatus{
		Details: &wire.AgentDetails{OrphanedBacklogs: []wire.OrphanedBacklog{{Camera: 2, Bytes: 500, Spool: 7}}},
	}}
	for name, test := range map[string]struct {
		orphan        Status
		expectedBytes int64
	}{
		"earlier report":                {Status{Camera: 2, Spool: 7, AgentReportedAt: 10}, 500},
		"later report":                  {Status{Camera: 2, Spool: 7, AgentReportedAt: 30}, 0},
		"later report of another spool": {Status{Camera: 2, Spool: 8, AgentReportedAt: 30}, 500},
	} {
		table, owner := newTestTable(), newPublisher(1)
		table.publishStatuses(owner, reporter, test.orphan)
		assert.Equal(t, test.expectedBytes, table.readStatus(2).OrphanedBytes, name)
		table.publishStatuses(owner, Status{Camera: 1, AgentReportedAt: 21, Agent: wire.AgentStatus{Details: &wire.AgentDetails{}}}, test.orphan)
		assert.Zero(t, table.readStatus(2).OrphanedBytes, name)
	}
}

func TestReportOfASubclusterIsTheBestOfItsNodesThatAreHeard(t *testing.T) {
	table := newTestTable()
	for position, heartbeat := range []part{
		{Time: table.now.Add(-time.Minute), partBody: partBody{Report: &Report{Subcluster: 0, Rank: 9}}},
		{Time: table.now, partBody: partBody{Report: &Report{Subcluster: 0, Rank: 1}}},
		{Time: table.now, partBody: partBody{Report: &Report{Subcluster: 0, Rank: 2}}},
		{Time: table.now.Add(-time.Hour), partBody: partBody{Report: &Report{Subcluster: 1, Rank: 4}}},
		{Time: table.now.Add(-time.Minute), partBody: partBody{Report: &Report{Subcluster: 1, Rank: 3}}},
	} {
		heartbeat.Process = mesh.ProcessID(position + 1)
		table.setPart(newPartKey(mesh.NodeID(position+1), partHeartbeat), &heartbeat)
	}
	table.updateHeardProcesses(table.now)
	assert.ElementsMatch(t, []Report{{Subcluster: 0, Rank: 2}, {Subcluster: 1, Rank: 3, IsOutdated: true}}, table.listReports())
}
