package transit

import (
	"cmp"
	"context"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

const keyType = "ed25519"

type keyVersion struct {
	CertificateChain string `json:"certificate_chain"`
	CreationTime     string `json:"creation_time"`
	HybridPublicKey  string `json:"hybrid_public_key"`
	Name             string `json:"name"`
	PublicKey        []byte `json:"public_key"`
}

type keyData struct {
	AllowPlaintextBackup bool               `json:"allow_plaintext_backup"`
	AutoRotatePeriod     int                `json:"auto_rotate_period"`
	DeletionAllowed      bool               `json:"deletion_allowed"`
	Derived              bool               `json:"derived"`
	Exportable           bool               `json:"exportable"`
	ImportedKey          bool               `json:"imported_key"`
	Keys                 map[int]keyVersion `json:"keys"`
	LatestVersion        int                `json:"latest_version"`
	MinAvailableVersion  int                `json:"min_available_version"`
	MinDecryptionVersion int                `json:"min_decryption_version"`
	MinEncryptionVersion int                `json:"min_encryption_version"`
	Name                 string             `json:"name"`
	SupportsDecryption   bool               `json:"supports_decryption"`
	SupportsDerivation   bool               `json:"supports_derivation"`
	SupportsEncryption   bool               `json:"supports_encryption"`
	SupportsSigning      bool               `json:"supports_signing"`
	Type                 string             `json:"type"`
}

// unrecorded stands for the time at which a key or a token was made, which nobody records.
const unrecorded = "1970-01-01T00:00:00Z"

func describe(name string, key ident.Key) (Reply, error) {
	return succeed("", keyData{
		Keys:          map[int]keyVersion{1: {CreationTime: unrecorded, Name: keyType, PublicKey: key[:]}},
		LatestVersion: 1, MinDecryptionVersion: 1, Name: name, SupportsSigning: true, Type: keyType,
	})
}

func create(ctx context.Context, c Cluster, name string, r *Request) (Reply, error) {
	var p struct {
		Type                 option `json:"type"`
		Derived              option `json:"derived"`
		Exportable           option `json:"exportable"`
		AllowPlaintextBackup option `json:"allow_plaintext_backup"`
		ConvergentEncryption option `json:"convergent_encryption"`
		AutoRotatePeriod     option `json:"auto_rotate_period"`
		Name                 option `json:"name"`
		KeySize              option `json:"key_size"`
		// These are for derived keys, or those of other types.
		Context        ignored `json:"context"`
		ManagedKeyID   ignored `json:"managed_key_id"`
		ManagedKeyName ignored `json:"managed_key_name"`
		ParameterSet   ignored `json:"parameter_set"`
		HybridEC       ignored `json:"hybrid_key_type_ec"`
		HybridPQC      ignored `json:"hybrid_key_type_pqc"`
	}
	if err := r.parse(func() error { return decode(r.Body, &p) }); err != nil {
		return Reply{}, err
	}
	if p.Type != keyType {
		return Reply{}, badRequest("type=%.64s is not supported; send type=%s", cmp.Or(p.Type, "aes256-gcm96"), keyType)
	}
	if err := cmp.Or(
		p.Derived.off("derived"), p.Exportable.off("exportable"), p.Name.only("name", option(name)), p.KeySize.only("key_size", "0"),
		p.AllowPlaintextBackup.off("allow_plaintext_backup"),
		p.ConvergentEncryption.off("convergent_encryption"), p.AutoRotatePeriod.only("auto_rotate_period", "0", "0s", "0m", "0h"),
	); err != nil {
		return Reply{}, err
	}
	key, err := c.Create(ctx, name)
	if err != nil {
		return Reply{}, err
	}
	return describe(name, key)
}

// orMissing gives Vault's own error for a key that does not exist.
func orMissing(err, missing error) error {
	if refusedAs(err, service.UnknownKey) {
		return missing
	}
	return err
}

func read(ctx context.Context, c Cluster, name string) (Reply, error) {
	key, err := c.Read(ctx, name)
	if err != nil {
		return Reply{}, orMissing(err, errNothingThere)
	}
	return describe(name, key)
}

func list(ctx context.Context, c Cluster) (Reply, error) {
	var all []string
	for cursor, more := "", true; more; more = cursor != "" {
		names, next, err := c.List(ctx, cursor)
		if err != nil {
			return Reply{}, err
		}
		all, cursor = append(all, names...), next
	}
	if len(all) == 0 {
		return Reply{}, errNothingThere
	}
	return succeed("", map[string][]string{"keys": all})
}
