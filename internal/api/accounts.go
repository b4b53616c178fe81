package api

import (
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

func (s *Server) listUsers(c *call) (client.UserList, error) {
	return client.UserList{Users: convertSlice(s.auth.ListUsers(c.principal), describeUser)}, nil
}

func (s *Server) addUser(c *call, request client.NewUser) (client.User, error) {
	grant, err := parseGrant(auth.Role(request.Role), request.Groups)
	if err != nil {
		return client.User{}, err
	}
	user, err := s.auth.AddUser(c.ctx, c.principal, request.Name, request.Password, grant)
	if err != nil {
		return client.User{}, err
	}
	c.auditChange("user.add", nil, formatAccount(user.Account))
	return describeUser(user), nil
}

func (s *Server) updateUser(c *call, request client.UserUpdate) (client.User, error) {
	grant, err := parseGrant(auth.Role(request.Role), request.Groups)
	if err != nil {
		return client.User{}, err
	}
	update := auth.UserUpdate{Grant: grant, Disabled: request.Disabled, ExpectedGroups: request.ExpectedGroups}
	if request.Password != "" {
		update.Password = &request.Password
	}
	var previous auth.User
	update.OnRead = func(user auth.User) { previous = user }
	user, err := s.auth.UpdateUser(c.ctx, c.principal, c.request.PathValue("account"), update)
	if err != nil {
		return client.User{}, err
	}
	c.auditChange("user.update", nil, formatUserUpdate(previous, user, update.Password != nil))
	return describeUser(user), nil
}

// formatUserUpdate lists all groups last, because the audit log truncates a long detail.
func formatUserUpdate(previous, user auth.User, hasNewPassword bool) string {
	detail := fmt.Sprintf("%s: %s", user.Name, user.Role)
	if user.Disabled {
		detail += ", disabled"
	}
	if hasNewPassword {
		detail += ", password changed"
	}
	addDifference := func(verb string, groups, others []string) {
		if groups = slices.DeleteFunc(slices.Clone(groups), func(group string) bool { return slices.Contains(others, group) }); len(groups) > 0 {
			detail += fmt.Sprintf(", %s %q", verb, groups)
		}
	}
	addDifference("added", user.Groups, previous.Groups)
	addDifference("removed", previous.Groups, user.Groups)
	return fmt.Sprintf("%s, of groups %q", detail, user.Groups)
}

func (s *Server) deleteUser(c *call) (noContent, error) {
	name := c.request.PathValue("account")
	return c.auditSuccess(c.deleteLayoutsAfter(s.auth.DeleteUser(c.ctx, c.principal, name), name), "user.delete", nil, name)
}

func (s *Server) listTokens(c *call) (client.TokenList, error) {
	return client.TokenList{Tokens: convertSlice(s.auth.ListTokens(c.principal), describeToken)}, nil
}

func (s *Server) createToken(c *call, request client.NewToken) (client.Token, error) {
	grant, err := parseGrant(auth.Role(request.Role), request.Groups)
	if err != nil {
		return client.Token{}, err
	}
	var expiresAt time.Time
	if request.ExpiresAt != 0 {
		expiresAt = request.ExpiresAt.Time()
	}
	token, secret, err := s.auth.CreateToken(c.ctx, c.principal, request.Name, grant, expiresAt)
	if err != nil {
		return client.Token{}, err
	}
	c.auditChange("token.create", nil, formatAccount(token.Account))
	response := describeToken(token)
	response.Secret = secret
	return response, nil
}

func (s *Server) revokeToken(c *call) (noContent, error) {
	name := c.request.PathValue("account")
	return c.auditSuccess(c.deleteLayoutsAfter(s.auth.RevokeToken(c.ctx, c.principal, name), auth.TokenNamePrefix+name), "token.revoke", nil, name)
}

// parseGrant replaces each of groups by its canonical form. Nil groups stay nil.
func parseGrant(role auth.Role, groups []string) (grant auth.Grant, err error) {
	for index, group := range groups {
		if group == auth.AllGroups {
			continue
		}
		if groups[index], err = fleet.ParseGroup(group); err != nil {
			return auth.Grant{}, err
		}
	}
	return auth.Grant{Role: role, Groups: groups}, nil
}

func formatAccount(account auth.Account) string {
	return fmt.Sprintf("%s: %s of groups %q", account.Name, account.Role, account.Groups)
}

func describeIdentity(name string, grant auth.Grant) client.Identity {
	return client.Identity{Name: name, Role: client.Role(grant.Role), Groups: grant.Groups}
}

func describeUser(user auth.User) client.User {
	return client.User{
		Identity:     describeIdentity(user.Name, user.Grant),
		Disabled:     user.Disabled,
		SingleSignOn: user.OIDCSubject != "",
		CreatedAt:    media.NewTimestamp(user.CreatedAt),
	}
}

func describeToken(token auth.Token) client.Token {
	return client.Token{
		NewToken:  client.NewToken{Identity: describeIdentity(token.Name, token.Grant), ExpiresAt: convertOptionalTime(token.ExpiresAt)},
		Expired:   token.IsExpired(),
		CreatedBy: token.CreatedBy,
		CreatedAt: media.NewTimestamp(token.CreatedAt),
	}
}
