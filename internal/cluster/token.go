package cluster

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/pki"
)

const (
	tokenPrefix       = "fcjoin1_"
	maxTokenLength    = 8192
	maxTokenAddresses = 5
)

// joinToken lets a new node authenticate the cluster, and the cluster the new node.
type joinToken struct {
	_         struct{} `cbor:",toarray"`
	Authority pki.Fingerprint
	Secret    []byte
	Addresses []string
}

// formatJoinToken lists the node with the ID self first, and the nodes that have yet to follow a restore last.
func formatJoinToken(record clusterRecord, self control.NodeID, nodes []control.NodeInfo) (string, error) {
	authority, err := pki.ParseAuthority(record.AuthorityPEM)
	if err != nil {
		return "", err
	}
	token := joinToken{Authority: authority.Fingerprint(), Secret: record.JoinSecret}
	rankNode := func(node control.NodeInfo) int {
		return slices.Index([]bool{node.ID == self, !node.PredatesRestore, true}, true)
	}
	for _, node := range slices.SortedStableFunc(slices.Values(nodes), func(a, b control.NodeInfo) int { return rankNode(a) - rankNode(b) }) {
		if !node.Draining && len(token.Addresses) < maxTokenAddresses {
			token.Addresses = append(token.Addresses, node.ControlAddress)
		}
	}
	data, err := cbor.Marshal(token)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(data), err
}

// parseJoinToken ignores white space, which terminals and mail add to long lines.
func parseJoinToken(text string) (joinToken, error) {
	var token joinToken
	if len(text) > maxTokenLength {
		return token, fmt.Errorf("the join token has %d bytes, more than the limit of %d", len(text), maxTokenLength)
	}
	encoded, ok := strings.CutPrefix(strings.Join(strings.Fields(text), ""), tokenPrefix)
	if !ok {
		return token, fmt.Errorf("the join token does not start with %q; print one with `fieldcam cluster token` on a node of the cluster", tokenPrefix)
	}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || cbor.Unmarshal(data, &token) != nil || len(token.Addresses) == 0 {
		return joinToken{}, errors.New("the join token is incomplete or altered; copy all of it again")
	}
	return token, nil
}
