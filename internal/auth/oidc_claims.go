package auth

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"example.com/fieldcam/client/apierror"
)

// readClaims returns the claims of idToken, and asks the UserInfo endpoint if they lack the groups or a
// name. In the code flow a provider may give those only there (OpenID Connect Core section 5.4).
func (o *OIDC) readClaims(
	ctx context.Context, provider *oidc.Provider, tokens *oauth2.Token, idToken *oidc.IDToken,
) (map[string]any, error) {
	var claims map[string]any
	if err := idToken.Claims(&claims); err != nil {
		return nil, apierror.Errorf(apierror.Unauthenticated, "decode the ID token's claims: %v", err)
	}
	hasGroups := claims[o.config.GroupsClaim] != nil
	if provider.UserInfoEndpoint() == "" || hasGroups && findAccountName(claims, nameClaims...) != "" {
		return claims, nil
	}
	merged, err := fetchUserInfo(ctx, provider, tokens, idToken.Subject)
	switch {
	case err == nil:
		maps.Copy(merged, claims)
		return merged, nil
	case hasGroups || o.hasGroupOverage(claims):
		return claims, nil
	default:
		return nil, apierror.Errorf(apierror.Unauthenticated, "the ID token has no claim %q, and the UserInfo request failed: %v",
			o.config.GroupsClaim, err)
	}
}

func fetchUserInfo(ctx context.Context, provider *oidc.Provider, tokens *oauth2.Token, subject string) (claims map[string]any, err error) {
	info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	if err != nil {
		return nil, err
	}
	if info.Subject != subject {
		return nil, errors.New("its subject differs from the ID token's")
	}
	err = info.Claims(&claims)
	return claims, err
}

// nameClaims name a new account, in order of preference.
var nameClaims = []string{"preferred_username", "email", "upn"}

// findAccountName returns the first of the given claims that is a valid account name, or "".
func findAccountName(claims map[string]any, claimNames ...string) string {
	for _, claimName := range claimNames {
		text, _ := claims[claimName].(string)
		if name, err := parseAccountName(text); err == nil {
			return name
		}
	}
	return ""
}

// chooseAccountName always returns a valid name, although a provider may put any text in any claim.
func chooseAccountName(claims map[string]any, subject string) string {
	const digestLength = 12
	return cmp.Or(findAccountName(claims, nameClaims...), findAccountName(claims, "sub"),
		"sso-"+strings.ToLower(computeDigest(subject)[:digestLength]))
}

// findObjectID returns the tenant and object ID of a token of Microsoft Entra ID, or "". Another
// provider may use the claim "oid" for something that many users share.
func findObjectID(issuer string, claims map[string]any) string {
	tenant, _ := claims["tid"].(string)
	object, _ := claims["oid"].(string)
	if object == "" || !strings.HasSuffix(issuer, "/"+tenant+"/v2.0") && issuer != "https://sts.windows.net/"+tenant+"/" {
		return ""
	}
	return tenant + " " + object
}

// hasGroupOverage reports whether the provider has replaced the groups claim by a reference to its own API.
func (o *OIDC) hasGroupOverage(claims map[string]any) bool {
	distributedClaims, _ := claims["_claim_names"].(map[string]any)
	return distributedClaims[o.config.GroupsClaim] != nil || claims["hasgroups"] != nil
}

// explainMissingRole returns the cause and the remedy for claims that match no role.
func (o *OIDC) explainMissingRole(claims map[string]any) error {
	name := o.config.GroupsClaim
	switch {
	case claims[name] != nil:
		return apierror.Errorf(apierror.Forbidden,
			"claim %q of your account matches no role in oidc.roles; ask your administrator to add you to a group that has one", name)
	case o.hasGroupOverage(claims):
		return apierror.Errorf(apierror.Forbidden, "the provider left out claim %q because your account is in too many groups "+
			`(group overage); have your administrator send only the groups assigned to the application, or use app roles `+
			`and set oidc.groups_claim to "roles"`, name)
	default:
		return apierror.Errorf(apierror.Forbidden, "the provider sent no claim %q, so your account matches no role; have your "+
			"administrator add you to a group, and check that the app registration sends the claim named in oidc.groups_claim", name)
	}
}
