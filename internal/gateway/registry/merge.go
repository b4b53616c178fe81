package registry

import "example.com/fieldcam/internal/cluster/control"

// MergeGateways adds a gateway, as a merge adds a camera, and applies its enrolment and its revocation.
var MergeGateways = schema.NewMergeFunc(func(m *control.Merge[Gateway]) {
	switch current, other := m.Current, m.Other; {
	case !m.IsChanged:
	case other == nil:
		m.Current = nil
	case m.IsQuarantined:
	case current == nil && !m.WasDeleted:
		m.Current = other
	case current == nil || current.ID != other.ID: // One of the two has been revoked, and nothing says which.
		m.Current = nil
		m.ListUnapplied("Gateway %q was revoked or added again, and needs a new enrolment.", m.Name)
	case current.CredentialDigest == nil:
		m.Current = other
	}
})
