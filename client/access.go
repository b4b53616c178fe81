package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Role is a set of permissions. Each role includes those before it.
type Role string

// The roles.
const (
	RoleViewer        Role = "viewer"
	RoleDispatcher    Role = "dispatcher"
	RoleSupervisor    Role = "supervisor"
	RoleAdministrator Role = "administrator"
)

// AllGroups in a list of camera groups stands for every group.
const AllGroups = "*"

// Identity is a user or an API token, with its permissions.
type Identity struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Groups are the camera groups that Role applies to.
	Groups []string `json:"groups"`
}

// SignInRequest holds either a user name and password, or the code of a sign-in URL.
type SignInRequest struct {
	Username string `json:"username,omitempty"`
	Password string `json:"password,omitempty"`
	Code     string `json:"code,omitempty"`
}

// Session describes the caller. Token is set only in the response to a sign-in.
type Session struct {
	Token     string    `json:"token,omitempty"`
	ExpiresAt Timestamp `json:"expires_at,omitzero"`
	User      Identity  `json:"user"`
	// RenewWithinSeconds is the remaining time of a single sign-on session that has no refresh token.
	RenewWithinSeconds int64 `json:"renew_within_s,omitempty"`
	// HasPassword means that the caller is a local user, who can call ChangePassword.
	HasPassword bool `json:"has_password"`
	// Addresses are the base URLs of the cluster, at each of which Token is valid.
	Addresses []string `json:"addresses"`
	// PendingAddresses are the base URLs of the nodes that have yet to follow a restore, and may serve the old cluster.
	PendingAddresses []string `json:"pending_addresses,omitempty"`
}

// SignInMethods lists the ways to sign in besides a password.
type SignInMethods struct {
	OIDC bool `json:"oidc"`
}

// PasswordChange is the body of ChangePassword.
type PasswordChange struct {
	CurrentPassword string `json:"current_password"`
	NewPassword     string `json:"new_password"`
}

// SignInLinkRequest is the body of CreateSignInURL.
type SignInLinkRequest struct {
	LifetimeSeconds int32 `json:"lifetime_s"`
}

// DownloadLinkRequest asks for a URL that a browser can download without an Authorization header.
type DownloadLinkRequest struct {
	// Path is the path and query of a GET route.
	Path string `json:"path"`
}

// Link is a URL that holds a credential, relative to the base URL of any node.
type Link struct {
	URL string `json:"url"`
	// EstimatedBytes is the approximate size of the export that URL downloads, if it is one.
	EstimatedBytes int64 `json:"estimated_bytes"`
}

// User is a local or single sign-on account.
type User struct {
	Identity
	Disabled bool `json:"disabled"`
	// SingleSignOn means that the OIDC provider authenticates the user and sets the permissions.
	SingleSignOn bool      `json:"single_sign_on"`
	CreatedAt    Timestamp `json:"created_at"`
}

// UserList is the response of ListUsers.
type UserList struct {
	Users []User `json:"users"`
}

// NewUser describes a local account to create.
type NewUser struct {
	Identity
	Password string `json:"password"`
}

// UserUpdate changes the fields that are set. A new password, like disabling, ends all sessions.
type UserUpdate struct {
	Role     Role     `json:"role,omitempty"`
	Groups   []string `json:"groups,omitzero"`
	Password string   `json:"password,omitempty"`
	Disabled *bool    `json:"disabled,omitempty"`
	// ExpectedGroups, if set, makes the update fail with a conflict unless the user has exactly these groups.
	ExpectedGroups []string `json:"expected_groups,omitzero"`
}

// NewToken describes an API token to create. A zero ExpiresAt means that it never expires.
type NewToken struct {
	Identity
	ExpiresAt Timestamp `json:"expires_at,omitzero"`
}

// Token describes an API token. Secret is set only when the token is created.
type Token struct {
	NewToken
	CreatedBy string    `json:"created_by"`
	CreatedAt Timestamp `json:"created_at"`
	Expired   bool      `json:"expired,omitempty"`
	Secret    string    `json:"secret,omitempty"`
}

// TokenList is the response of ListTokens.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}

// SignIn starts a session. Use its Token in the Config of another Client.
func (c *Client) SignIn(ctx context.Context, credentials SignInRequest) (Session, error) {
	c.preferReadyNode(ctx)
	return fetchJSON[Session](ctx, c, newRequest(http.MethodPost, "/session", credentials))
}

// GetSession describes the client's credential.
func (c *Client) GetSession(ctx context.Context) (Session, error) {
	return fetchJSON[Session](ctx, c, newQuery("/session", nil))
}

// SignOut ends the client's session on every node. Without a quorum it fails, but every reachable
// node then refuses the session.
func (c *Client) SignOut(ctx context.Context) error {
	r := newRequest(http.MethodDelete, "/session", nil)
	r.idempotent = true
	return c.sendCommand(ctx, r)
}

// ChangePassword changes the caller's password, ends all of the caller's sessions and starts one.
func (c *Client) ChangePassword(ctx context.Context, change PasswordChange) (Session, error) {
	return fetchJSON[Session](ctx, c, newRequest(http.MethodPut, "/session/password", change))
}

// CreateSignInURL returns a console URL under baseURL that, until lifetime has passed, signs a
// browser in with the permissions of the client's API token.
func (c *Client) CreateSignInURL(ctx context.Context, baseURL string, lifetime time.Duration) (string, error) {
	r := newRequest(http.MethodPost, "/sign-in-links", SignInLinkRequest{LifetimeSeconds: int32(lifetime.Seconds())})
	r.idempotent = true
	link, err := fetchJSON[Link](ctx, c, r)
	if err != nil {
		return "", err
	}
	return strings.TrimSuffix(baseURL, "/") + link.URL, nil
}

// ListUsers returns the users whose camera groups are within the caller's.
func (c *Client) ListUsers(ctx context.Context) ([]User, error) {
	list, err := fetchJSON[UserList](ctx, c, newQuery("/users", nil))
	return list.Users, err
}

// AddUser creates a local account.
func (c *Client) AddUser(ctx context.Context, user NewUser) (User, error) {
	return fetchJSON[User](ctx, c, newRequest(http.MethodPost, "/users", user))
}

// UpdateUser changes an account.
func (c *Client) UpdateUser(ctx context.Context, name string, update UserUpdate) (User, error) {
	return fetchJSON[User](ctx, c, newRequest(http.MethodPatch, "/users/"+url.PathEscape(name), update))
}

// DeleteUser deletes an account and ends its sessions.
func (c *Client) DeleteUser(ctx context.Context, name string) error {
	return c.sendCommand(ctx, newRequest(http.MethodDelete, "/users/"+url.PathEscape(name), nil))
}

// ListTokens returns the API tokens whose camera groups are within the caller's.
func (c *Client) ListTokens(ctx context.Context) ([]Token, error) {
	list, err := fetchJSON[TokenList](ctx, c, newQuery("/tokens", nil))
	return list.Tokens, err
}

// CreateToken creates an API token. The cluster does not keep its Secret.
func (c *Client) CreateToken(ctx context.Context, token NewToken) (Token, error) {
	return fetchJSON[Token](ctx, c, newRequest(http.MethodPost, "/tokens", token))
}

// RevokeToken deletes an API token and ends its open feeds.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.sendCommand(ctx, newRequest(http.MethodDelete, "/tokens/"+url.PathEscape(name), nil))
}
