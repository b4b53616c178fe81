package registry

import (
	"context"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/wait"
)

// outageCheckInterval is longer than a restart of a gateway, and than the time in which a new index node hears of all.
const outageCheckInterval = 5 * time.Second

// WatchOutages keeps the results of ListOutages and ListCopies current until ctx ends. It calls no peer while the cluster has no gateway.
func (s *Service) WatchOutages(ctx context.Context) error {
	var previous []string
	for wait.Sleep(ctx, outageCheckInterval) == nil {
		var offline, lasting, copied []string
		for _, gateway := range s.ListGateways(ctx) {
			if gateway.IsCopied {
				copied = append(copied, gateway.Name)
			}
			if gateway.State != client.GatewayOffline {
				continue
			}
			if offline = append(offline, gateway.Name); slices.Contains(previous, gateway.Name) {
				lasting = append(lasting, gateway.Name)
			}
		}
		previous = offline
		s.outages.Store(&lasting)
		s.copies.Store(&copied)
	}
	return nil
}

// ListCopies returns the names of the gateways that had several processes at the last check.
func (s *Service) ListCopies() []string {
	if copies := s.copies.Load(); copies != nil {
		return *copies
	}
	return nil
}

// ListOutages returns the names of the enrolled gateways that were offline at the last two checks, and whether all were.
func (s *Service) ListOutages() (names []string, isTotal bool) {
	if outages := s.outages.Load(); outages != nil {
		names = *outages
	}
	for _, row := range s.table.Rows() {
		if row.Value.CredentialDigest != nil && !slices.Contains(names, row.Name) {
			return names, false
		}
	}
	return names, len(names) > 0
}
