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

// InitResult describes a new cluster.
type InitResult struct {
	JoinToken string
	// AuthorityPEM is the certificate with which clients verify the nodes' default HTTPS certificates.
	AuthorityPEM []byte
}

// Init makes node the first node of a new cluster whose control state holds seed. It opens no port.
func Init(ctx context.Context, node config.Node, seed []control.Op, logger *slog.Logger) (initResult InitResult, err error) {
	directory, err := statedir.Open(node.ControlDirectory())
	if err != nil {
		return InitResult{}, err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if err := checkUnused(directory); err != nil {
		return InitResult{}, err
	}
	record, err := newClusterRecord()
	if err != nil {
		return InitResult{}, err
	}
	record.LastNodeID = 1
	self := applyConfig(control.NodeInfo{ID: record.LastNodeID, Voter: true, Movable: true}, node)
	b := bootstrapper{directory: directory, node: node, logger: logger, record: record, self: self, lineage: member.Lineage(0).Next(time.Now())}
	if initResult.AuthorityPEM, err = b.bootstrapEtcd(ctx, control.AddChangeMarkers(seed)); err != nil {
		return InitResult{}, err
	}
	initResult.JoinToken, err = formatJoinToken(record, self.ID, []control.NodeInfo{self})
	return initResult, err
}

// bootstrapper creates an etcd cluster whose only member is on this node.
type bootstrapper struct {
	directory *statedir.Directory
	node      config.Node
	logger    *slog.Logger
	record    clusterRecord
	self      control.NodeInfo
	lineage   member.Lineage
}

// bootstrapEtcd replaces the node's member and state with new ones that hold ops, the cluster record
// and the node's row. It returns the authority's certificate.
func (b bootstrapper) bootstrapEtcd(ctx context.Context, ops []control.Op) ([]byte, error) {
	credentials, err := issueCredentials(b.record, b.self.ID, b.node)
	if err != nil {
		return nil, err
	}
	keyPair, err := credentials.EncodePeerKeyPair()
	if err != nil {
		return nil, err
	}
	authorityPEM := credentials.Authority().CertificatePEM()
	// The record names the new member last, so that a partly filled one is never resumed.
	if err := errors.Join(b.directory.WriteMembership(statedir.Membership{}), b.directory.WriteCertificates(keyPair, authorityPEM)); err != nil {
		return nil, err
	}
	name := newMemberName(b.self.ID)
	own := []control.Op{clusterSchema.PutOp(clusterRecordName, b.record), control.NodeSchema.PutOp(b.self.ID.String(), b.self)}
	snapshot, err := b.seedMember(ctx, name, append(own, ops...))
	if err != nil {
		return nil, fmt.Errorf("create the control state: %w", err)
	}
	if err := b.directory.WriteState(statedir.State{Node: b.self.ID, SavedAt: time.Now(), Snapshot: snapshot}); err != nil {
		return nil, err
	}
	position := voters.DiskPosition{JoinIndex: b.lineage.FirstIndex()}
	return authorityPEM, b.directory.WriteMembership(statedir.Membership{MemberName: name, Position: position})
}

func (b bootstrapper) seedMember(ctx context.Context, name string, ops []control.Op) (control.Update, error) {
	memberConfig := newMemberConfig(b.directory, b.node, b.logger)
	memberConfig.Name, memberConfig.Lineage = name, b.lineage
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
