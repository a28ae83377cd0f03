package tollgate

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
)

// Asset is a code such as "EUR". The ledger's founding asset has the empty code.
type Asset string

// AssetInfo describes an asset that the ledger has registered.
type AssetInfo struct {
	Code Asset `json:"code"`
	// Decimals is only for display. Amounts are whole minor units.
	Decimals int   `json:"decimals"`
	Issuer   Owner `json:"issuer"`
	Redeemer Owner `json:"redeemer"`
	// Authority freezes and thaws its owners. It is zero if nobody can.
	Authority Owner `json:"authority,omitzero"`
	// MaySeize says whether that authority may spend a frozen owner's coins.
	MaySeize bool `json:"may_seize,omitzero"`
}

var (
	assetCode    = regexp.MustCompile(`^[A-Z][A-Z0-9]{0,7}$`)
	errAssetCode = errors.New("an asset's code is 1 to 8 capital letters and digits, and begins with a letter")
)

func (a Asset) check() error {
	if a != "" && !assetCode.MatchString(string(a)) {
		return errAssetCode
	}
	return nil
}

// parameter continues a query.
func (a Asset) parameter() string {
	if a == "" {
		return ""
	}
	return "&asset=" + url.QueryEscape(string(a))
}

// authority signs an asset's mints, its redemptions or its seizures. It is zero if the ledger listed nobody for that.
func (l Ledger) authority(asset Asset, kind Kind) Owner {
	var listed AssetInfo
	if i := slices.IndexFunc(l.Assets, func(it AssetInfo) bool { return it.Code == asset }); i >= 0 {
		listed = l.Assets[i]
	}
	switch {
	case kind == KindSeize && listed.MaySeize:
		return listed.Authority
	case kind == KindSeize:
		return Owner{}
	case kind == KindRedeem && listed.Redeemer != listed.Issuer:
		return listed.Redeemer
	case asset != "":
		return listed.Issuer
	}
	return cmp.Or(l.CurrentIssuer, l.Issuer)
}

func missingSigner(owner Owner) error {
	if owner == (Owner{}) {
		return errors.New("the ledger had no such asset when it was asked, or the asset allows no seizure")
	}
	return fmt.Errorf("the payment needs the key or the policy of %s", owner.Address())
}
