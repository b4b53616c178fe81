package auth

import (
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/media"
)

const (
	// AllGroups in Grant.Groups stands for every camera group.
	AllGroups = "*"

	// TokenNamePrefix precedes the name of an API token in Principal.Name.
	TokenNamePrefix = "token:"

	maxGroupCount = 1000
	maxNameLength = 254
)

// Role is a set of permissions.
type Role string

// The roles. Each includes the permissions of those before it.
const (
	RoleViewer        Role = "viewer"
	RoleDispatcher    Role = "dispatcher"
	RoleSupervisor    Role = "supervisor"
	RoleAdministrator Role = "administrator"
)

// RoleGuest is the role of a share link's holder. It is below every role of an account, and no account can have it.
const RoleGuest Role = "guest"

var rolesByRank = []Role{RoleViewer, RoleDispatcher, RoleSupervisor, RoleAdministrator}

// Includes reports whether r has every permission of required.
func (r Role) Includes(required Role) bool {
	return slices.Index(rolesByRank, r) >= slices.Index(rolesByRank, required)
}

// Grant is a role on a set of camera groups.
type Grant struct {
	Role   Role     `json:"role"`
	Groups []string `json:"groups"`
}

// CoversGroup reports whether the grant applies to group, which may be AllGroups.
func (g Grant) CoversGroup(group string) bool {
	return slices.Contains(g.Groups, AllGroups) || slices.Contains(g.Groups, group)
}

// Includes reports whether g has every permission of other.
func (g Grant) Includes(other Grant) bool {
	return g.Role.Includes(other.Role) && !slices.ContainsFunc(other.Groups, func(group string) bool { return !g.CoversGroup(group) })
}

func (g Grant) validate() error {
	if !slices.Contains(rolesByRank, g.Role) {
		return apierror.Errorf(apierror.Invalid, "role %q is not viewer, dispatcher, supervisor or administrator", g.Role)
	}
	if len(g.Groups) > maxGroupCount {
		return apierror.Errorf(apierror.Invalid, "groups has %d entries, more than the limit of %d", len(g.Groups), maxGroupCount)
	}
	return nil
}

// Principal is an authenticated caller.
type Principal struct {
	// Name is the user name, TokenNamePrefix and the name of an API token, or GuestNamePrefix and the ID of a link.
	Name string
	Grant
	HasPassword bool
	// Link is nil except for a guest, whose Grant has no group.
	Link         *ShareLink
	creatorGrant Grant
	credential   credential
}

// CoversCamera reports whether p may see camera, which is in group. A link shows only what its creator may see now.
func (p Principal) CoversCamera(camera media.CameraID, group string) bool {
	if p.Link != nil {
		return slices.Contains(p.Link.Cameras, camera) && p.creatorGrant.CoversGroup(group)
	}
	return p.CoversGroup(group)
}

// credential identifies an account as it was when a secret was verified. It holds no permissions,
// so a change of role applies to existing sessions.
type credential struct {
	Account string `json:"account"`
	IsToken bool   `json:"token,omitempty"`
	// IsShareLink makes Account the ID of a link. IsUnlocked says that its passcode, if it has one, was checked.
	IsShareLink bool `json:"share_link,omitempty"`
	IsUnlocked  bool `json:"unlocked,omitempty"`
	// Generation must equal User.Generation, Token.Digest or ShareLink.Digest.
	Generation string `json:"generation"`
	// SessionID and ExpiresAt are zero when an API token is used directly.
	SessionID string    `json:"session,omitempty"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// ExtendableUntil is later than ExpiresAt for a session that limitSingleSignOn has shortened.
	ExtendableUntil time.Time `json:"extendable_until,omitzero"`
}

// SessionExpiry returns when the principal's session ends, or the zero time for an API token.
func (p Principal) SessionExpiry() time.Time { return p.credential.ExpiresAt }

// checkDelegation refuses a grant that is invalid or wider than the principal's own.
func (p Principal) checkDelegation(grant Grant) error {
	if err := grant.validate(); err != nil {
		return err
	}
	if !p.Includes(grant) {
		return apierror.Errorf(apierror.Forbidden, "role %s on groups %q exceeds your own permissions on groups %q",
			grant.Role, grant.Groups, p.Groups)
	}
	return nil
}

// NormalizeName returns the canonical form of a typed account name. Phones type a curly apostrophe.
func NormalizeName(name string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimSpace(name)), "’", "'")
}

// parseAccountName normalizes and validates a user or token name.
func parseAccountName(name string) (string, error) {
	name = NormalizeName(name)
	if length := utf8.RuneCountInString(name); length == 0 || length > maxNameLength {
		return "", apierror.Errorf(apierror.Invalid, "name has %d characters, expected 1 to %d", length, maxNameLength)
	}
	for index, character := range name {
		isPunctuation := index > 0 && strings.ContainsRune(".-_@+'", character)
		if !isPunctuation && !unicode.IsLetter(character) && !unicode.IsDigit(character) {
			return "", apierror.Errorf(apierror.Invalid,
				"name %q must start with a letter or digit and contain only letters, digits and . - _ @ + '", name)
		}
	}
	return name, nil
}
