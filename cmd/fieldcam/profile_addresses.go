package main

import (
	"context"
	"slices"

	"example.com/fieldcam/client"
)

// addAddresses appends those of addresses that the profile lacks.
func (p *profile) addAddresses(addresses []string) {
	for _, address := range addresses {
		if !slices.Contains(p.Addresses, address) {
			p.Addresses = append(p.Addresses, address)
		}
	}
}

// replaceAnnounced updates the addresses that the cluster announced, and keeps those that a user gave.
// The token is thus no longer sent to a node that was removed.
func (p *profile) replaceAnnounced(announced []string) {
	p.Addresses = slices.DeleteFunc(p.Addresses, func(address string) bool {
		return slices.Contains(p.AnnouncedAddresses, address) && !slices.Contains(announced, address)
	})
	p.addAddresses(announced)
	p.AnnouncedAddresses = announced
}

// refreshProfile saves the cluster's current addresses if apiClient uses the saved token. Its request
// also makes apiClient prefer a node that answers, to which a change can then be sent once.
func refreshProfile(ctx context.Context, connection profile, apiClient *client.Client) error {
	session, err := apiClient.GetSession(ctx)
	if err != nil {
		return err
	}
	saved, err := loadProfile()
	for _, address := range session.PendingAddresses {
		if slices.Contains(saved.AnnouncedAddresses, address) { // The node has not been removed.
			session.Addresses = append(session.Addresses, address)
		}
	}
	if err == nil && saved.Token == connection.Token && !slices.Equal(saved.AnnouncedAddresses, session.Addresses) {
		saved.replaceAnnounced(session.Addresses)
		_, _ = saveProfile(saved) // A read-only profile still works.
	}
	return err
}
