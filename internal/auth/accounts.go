package auth

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
)

// Account is what users and API tokens have in common.
type Account struct {
	Name string `json:"name"`
	Grant
	CreatedBy string    `json:"created_by"`
	CreatedAt time.Time `json:"created_at"`
}

// accountRow is User or Token.
type accountRow interface{ getAccount() Account }

func (a Account) getAccount() Account { return a }

var errOwnAccount = apierror.Errorf(apierror.Conflict,
	"you cannot delete, disable or restrict the account that you are using; use another administrator account")

// Credentials are the secrets of a new cluster's first administrator.
type Credentials struct {
	Username, Password, APIToken string
}

// NewFirstAdministrator returns the writes that seed a new cluster with the user "admin" and an API
// token of the same name, and their random secrets.
func NewFirstAdministrator() ([]control.Op, Credentials) {
	account := Account{
		Name:      "admin",
		Grant:     Grant{RoleAdministrator, []string{AllGroups}},
		CreatedBy: "cluster init",
		CreatedAt: time.Now(),
	}
	credentials := Credentials{Username: account.Name, Password: rand.Text(), APIToken: newTokenSecret(account.Name)}
	return []control.Op{
		userSchema.PutOp(account.Name, User{Account: account, Password: newPasswordHash(credentials.Password), Generation: rand.Text()}),
		tokenSchema.PutOp(account.Name, Token{Account: account, Digest: computeDigest(credentials.APIToken)}),
	}, credentials
}

func newAccount(actor Principal, name string, grant Grant) (Account, error) {
	name, err := parseAccountName(name)
	if err != nil {
		return Account{}, err
	}
	if grant.Groups == nil {
		return Account{}, apierror.Errorf(apierror.Invalid, `groups is missing; use ["*"] for all camera groups or [] for none`)
	}
	return Account{Name: name, Grant: grant, CreatedBy: actor.Name, CreatedAt: time.Now()}, actor.checkDelegation(grant)
}

func newNotFoundError(name string) error {
	return apierror.Errorf(apierror.NotFound, "account %q does not exist or is outside your camera groups", name)
}

func listAccounts[T accountRow](table *control.Table[T], actor Principal) []T {
	var accounts []T
	for _, row := range table.Rows() {
		if actor.Includes(row.Value.getAccount().Grant) {
			accounts = append(accounts, row.Value)
		}
	}
	return accounts
}

func insertAccount[T accountRow](ctx context.Context, store control.Store, schema control.Schema[T], value T) error {
	name := value.getAccount().Name
	_, err := store.Commit(ctx, schema.PutOp(name, value).IfRevision(0))
	if errors.Is(err, control.ErrConflict) {
		return apierror.Errorf(apierror.Conflict, "name %q is already in use", name)
	}
	return err
}

// deleteAccount deletes a row of schema. holdsActor says whether actor's own account is in schema.
func deleteAccount[T accountRow](
	ctx context.Context, store control.Store, schema control.Schema[T], actor Principal, name string, holdsActor bool,
) error {
	name, err := parseAccountName(name)
	if err != nil {
		return err
	}
	if holdsActor && actor.credential.Account == name {
		return errOwnAccount
	}
	row, err := schema.Read(ctx, store, name)
	if err != nil {
		return err
	}
	if !row.Exists() || !actor.Includes(row.Value.getAccount().Grant) {
		return newNotFoundError(name)
	}
	_, err = store.Commit(ctx, schema.DeleteOp(name).IfRevision(row.Revision))
	return err
}
