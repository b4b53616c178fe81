package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"filippo.io/age"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/restore"
)

// restoringNodeID is never issued, so running nodes answer it. They may have removed the ID of the restored state.
const restoringNodeID = math.MaxUint16

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// BackupFile was written by Backup. If it is empty, the node's last known state is restored.
	BackupFile string
	// Identities decrypt an encrypted BackupFile.
	Identities []age.Identity
	// Overwrite allows the restore to replace a state that is newer, or of another cluster.
	Overwrite bool
	// IsDrill refuses to replace a state that is not quarantined.
	IsDrill bool
	Rules   restore.Rules
	// Ops are added to the restored state.
	Ops    []control.Op
	Logger *slog.Logger
}

// Restore makes the stopped node the only voter of a cluster in quarantine. After Promote, the other nodes follow it as
// supervisor.followRestore describes. All join tokens become invalid. Restore returns the time of the restored state.
func Restore(ctx context.Context, node config.Node, options RestoreOptions) (savedAt time.Time, err error) {
	directory, err := statedir.Open(node.ControlDirectory())
	if err != nil {
		return time.Time{}, err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	state, err := chooseRestoredState(directory, options)
	if err != nil {
		return time.Time{}, err
	}
	if restore.IsQuarantined(state.Snapshot) && !options.Overwrite && !options.IsDrill {
		return time.Time{}, errors.New("the state to restore was never promoted, and may be that of a drill; restore a backup, or pass --overwrite")
	}
	state.Node = restoringNodeID
	restored, err := newStore(state, node, options.Logger)
	if err != nil {
		return time.Time{}, err
	}
	copies, err := newCopies(Config{Node: node}, restored)
	if err != nil {
		return time.Time{}, err
	}
	if options.BackupFile == "" {
		state.Snapshot = copies.AdvanceState(state.Snapshot)
		if restored, err = newStore(state, node, options.Logger); err != nil {
			return time.Time{}, err
		}
	}
	local, _ := statedir.ReadState(directory.Path()) // A missing or damaged state has revision 0.
	if options.IsDrill && local.Snapshot.Revision != 0 && !restore.IsQuarantined(local.Snapshot) {
		return time.Time{}, errors.New("--drill needs a state_directory that no real node has used; run it on a spare host")
	}
	client := rpc.NewClient(restored.credentials.NewClientTLS(), getSourceIP(node)) // Nodes of any lineage answer it.
	defer client.CloseIdleConnections()
	newest, err := findNewestRevision(ctx, client, state.Snapshot, local.Snapshot, options)
	if err != nil {
		return time.Time{}, err
	}
	b := bootstrapper{
		directory: directory, node: node, logger: options.Logger,
		lineage: member.GetLineage(max(newest, local.Snapshot.Revision, copies.ReadNewest().Revision)).Next(time.Now()),
	}
	ops, err := b.adoptNodes(restored)
	if err != nil {
		return time.Time{}, err
	}
	seed, err := options.Rules.BuildSeed(state.Snapshot, state.SavedAt, control.Revision(b.lineage.FirstIndex()))
	if err != nil {
		return time.Time{}, err
	}
	if options.BackupFile != "" && !restored.mirror.Lookup(control.BackupSchema.Prefix).Exists() {
		ops = append(ops, control.BackupSchema.PutOp("", control.Backup{SavedAt: state.SavedAt}))
	}
	detail := cmp.Or(options.BackupFile, "the node's own state") + ", saved at " + state.SavedAt.UTC().Format(time.RFC3339)
	ops = append(ops, newCommandEventOp(node, ActionRestore, detail))
	_, err = b.bootstrapEtcd(ctx, slices.Concat(ops, seed, options.Ops))
	return state.SavedAt, err
}

func chooseRestoredState(directory *statedir.Directory, options RestoreOptions) (statedir.State, error) {
	local, localErr := readOwnState(directory.Path())
	if options.BackupFile == "" && errors.Is(localErr, errNoState) {
		return local, fmt.Errorf("%q holds no state to restore; pass a backup file, or run this on a node that has its state_directory", directory.Path())
	} else if options.BackupFile == "" {
		return local, localErr
	}
	backup, err := statedir.LoadBackup(options.BackupFile, options.Identities...)
	if err != nil || localErr != nil || options.Overwrite {
		return backup, err
	}
	localRecord, localErr := readClusterRecord(loadMirror(local.Snapshot))
	backupRecord, err := readClusterRecord(loadMirror(backup.Snapshot))
	switch {
	case err != nil || localErr != nil:
		return backup, errors.Join(err, localErr)
	case localRecord.Value.Secrets.NoiseKey != backupRecord.Value.Secrets.NoiseKey:
		return backup, fmt.Errorf("%q is a backup of another cluster; pass --overwrite to replace this node's cluster with it",
			options.BackupFile)
	case local.Snapshot.Revision > backup.Snapshot.Revision && !restore.IsQuarantined(local.Snapshot):
		return backup, fmt.Errorf("this node's own state is newer than %q; restore without a file, or pass --overwrite", options.BackupFile)
	}
	return backup, nil
}

// findNewestRevision returns the newest revision on any running node. It refuses a restore that would
// split a working cluster or lose a newer state unasked.
func findNewestRevision(ctx context.Context, client *http.Client, restored, local control.Update, options RestoreOptions) (control.Revision, error) {
	newest := restored.Revision
	var newestNode string
	nodes := appendNewAddresses(appendNewAddresses(nil, restored), local)
	for index := 0; index < len(nodes); index++ {
		node := nodes[index]
		attempt, cancel := context.WithTimeout(ctx, probeTimeout)
		status, err := statusMethod.Call(attempt, client, node.ControlAddress, statusRequest{})
		cancel()
		if errors.Is(err, pki.ErrOtherRelease) { // It may have a quorum.
			return 0, fmt.Errorf("node %q: %w", node.Name, pki.ErrOtherRelease)
		} else if err != nil {
			continue
		}
		if status.View.HasLeader {
			return 0, fmt.Errorf("node %q still has a quorum; use `fieldcam cluster join` to return this node, or stop all nodes first; "+
				"a drill needs a host that does not reach them", node.Name)
		}
		if status.Revision > newest {
			newest, newestNode = status.Revision, node.Name
			// The voters may have joined or moved after the restored state was saved.
			newer, err := fetchCopy(ctx, client, node.ControlAddress)
			if err != nil {
				return 0, fmt.Errorf("read the newer state of node %q: %w", node.Name, err)
			}
			nodes = appendNewAddresses(nodes, newer)
		}
	}
	if newestNode != "" && !options.Overwrite {
		return 0, fmt.Errorf("node %q has a newer state; restore on that node without a file, or pass --overwrite", newestNode)
	}
	return newest, ctx.Err()
}

// appendNewAddresses appends the node rows of snapshot whose control addresses are not in nodes.
func appendNewAddresses(nodes []control.NodeInfo, snapshot control.Update) []control.NodeInfo {
	for _, node := range listNodes(snapshot) {
		if !slices.ContainsFunc(nodes, func(other control.NodeInfo) bool { return other.ControlAddress == node.ControlAddress }) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func listNodes(snapshot control.Update) []control.NodeInfo {
	rows := control.Update{Revision: snapshot.Revision}
	for _, entry := range snapshot.Entries {
		if strings.HasPrefix(entry.Key, control.NodeSchema.Prefix) {
			rows.Entries = append(rows.Entries, entry)
		}
	}
	return control.NewNodeTable(&store{mirror: loadMirror(rows)}, nil, nil).List()
}

// adoptNodes sets the bootstrapper's cluster record and row, and returns the rows of the other nodes.
func (b *bootstrapper) adoptNodes(restored *store) ([]control.Op, error) {
	record, err := readClusterRecord(restored.mirror)
	if err != nil {
		return nil, err
	}
	b.record = record.Value
	b.record.JoinSecret = newSecret() // The saved one may have been rotated since.
	if b.record.LastNodeID > math.MaxUint16-maxNodeCount {
		return nil, fmt.Errorf("the cluster has issued %d of its %d node IDs", b.record.LastNodeID, math.MaxUint16)
	}
	// Nodes that joined after the state was saved hold IDs above LastNodeID.
	b.record.LastNodeID += maxNodeCount
	b.self = applyConfig(control.NodeInfo{ID: b.record.LastNodeID, Voter: true, Movable: true}, b.node)
	b.self.JoinRevision = control.Revision(b.lineage.FirstIndex())
	var ops []control.Op
	for _, row := range restored.nodes.List() {
		if strings.EqualFold(row.Name, b.node.Name) {
			b.self.ID, b.self.Subcluster, b.self.Movable = row.ID, row.Subcluster, row.Movable
			continue
		}
		row.Voter, row.PredatesRestore = false, true
		ops = append(ops, control.NodeSchema.PutOp(row.ID.String(), row))
	}
	return ops, nil
}
