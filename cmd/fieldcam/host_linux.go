package main

import (
	"cmp"

	"example.com/fieldcam/internal/cluster"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/config"
)

// addLocalAddresses adds the addresses that a node of the profile's cluster on this host knows. The
// profile of `cluster init` is older than every other node, and may not have been used since.
func (p *profile) addLocalAddresses() {
	defaults := config.NewDefault()
	nodes, authorityPEM, err := cluster.ReadLocalNodes(cmp.Or(p.ControlDirectory, defaults.ControlDirectory()))
	if err == nil && string(authorityPEM) == p.CertificateAuthority {
		p.addAddresses(control.ListViewerAddresses(nodes))
	}
}

func syncParent(path string) error { return statedir.SyncParent(path) }
