package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/cluster/voters"
	"example.com/fieldcam/internal/config"
)

// Founded describes a new cluster.
type Founded struct {
	JoinToken string
	// AuthorityPEM is the certificate with which clients verify the nodes' default HTTPS certificates.
	AuthorityPEM []byte
}

// Init makes node the first node of a new cluster whose control state holds seed. It opens no port.
func Init(ctx context.Context, node config.Node, seed []control.Op, logger *slog.Logger) (founded Founded, err error) {
	directory, err := statedir.Open(node.ControlDirectory())
	if err != nil {
		return Founded{}, err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if err := checkUnused(directory); err != nil {
		return Founded{}, err
	}
	record, err := newClusterRecord()
	if err != nil {
		return Founded{}, err
	}
	record.LastNodeID = 1
	self := applyConfig(control.NodeInfo{ID: record.LastNodeID, Voter: true}, node)
	f := founder{directory: directory, node: node, logger: logger, record: record, self: self, lineage: member.Lineage(0).Next(time.Now())}
	if founded.AuthorityPEM, err = f.bootstrapEtcd(ctx, seed); err != nil {
		return Founded{}, err
	}
	founded.JoinToken, err = formatJoinToken(record, []control.NodeInfo{self})
	return founded, err
}

// founder creates an etcd cluster whose only member is on this node.
type founder struct {
	directory *statedir.Directory
	node      config.Node
	logger    *slog.Logger
	record    clusterRecord
	self      control.NodeInfo
	lineage   member.Lineage
}

// bootstrapEtcd replaces the node's member and state with new ones that hold ops, the cluster record
// and the node's row. It returns the authority's certificate.
func (f founder) bootstrapEtcd(ctx context.Context, ops []control.Op) ([]byte, error) {
	credentials, err := issueCredentials(f.record, f.self.ID, f.node)
	if err != nil {
		return nil, err
	}
	keyPair, err := credentials.EncodePeerKeyPair()
	if err != nil {
		return nil, err
	}
	authorityPEM := credentials.Authority().CertificatePEM()
	// The record names the new member last, so that a partly filled one is never resumed.
	if err := errors.Join(f.directory.WriteMembership(statedir.Membership{}), f.directory.WriteCertificates(keyPair, authorityPEM)); err != nil {
		return nil, err
	}
	name := newMemberName(f.self.ID)
	own := []control.Op{clusterSchema.PutOp(clusterRecordName, f.record), control.NodeSchema.PutOp(f.self.ID.String(), f.self)}
	snapshot, err := f.seedMember(ctx, name, append(own, ops...))
	if err != nil {
		return nil, fmt.Errorf("create the control state: %w", err)
	}
	if err := f.directory.WriteState(statedir.State{Node: f.self.ID, SavedAt: time.Now(), Snapshot: snapshot}); err != nil {
		return nil, err
	}
	position := voters.DiskPosition{JoinIndex: f.lineage.FirstIndex()}
	return authorityPEM, f.directory.WriteMembership(statedir.Membership{MemberName: name, Position: position})
}

func (f founder) seedMember(ctx context.Context, name string, ops []control.Op) (control.Update, error) {
	memberConfig := newMemberConfig(f.directory, f.node, f.logger)
	memberConfig.Name, memberConfig.Lineage = name, f.lineage
	if err := errors.Join(control.ValidateKeys(ops), os.RemoveAll(memberConfig.Directory)); err != nil {
		return control.Update{}, err
	}
	running, err := member.Start(memberConfig)
	if err != nil {
		return control.Update{}, err
	}
	defer running.Stop()
	empty, err := running.Read(ctx, nil)
	if err != nil {
		return control.Update{}, err
	}
	for batch := range splitOps(ops) {
		if _, err := running.Execute(ctx, member.Transaction{ID: rand.Text(), Base: empty.Revision, Ops: batch}); err != nil {
			return control.Update{}, err
		}
	}
	return running.ReadSnapshot(ctx)
}
