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

// describe gives the start of Unix time as the key's creation, which nobody records.
func describe(name string, key ident.Key) (Reply, error) {
	return succeed("", keyData{
		Keys:          map[int]keyVersion{1: {CreationTime: "1970-01-01T00:00:00Z", Name: keyType, PublicKey: key[:]}},
		LatestVersion: 1, MinDecryptionVersion: 1, Name: name, SupportsSigning: true, Type: keyType,
	})
}

func create(ctx context.Context, c Cluster, name string, body []byte) (Reply, error) {
	var p struct {
		Type                 option `json:"type"`
		Derived              option `json:"derived"`
		Exportable           option `json:"exportable"`
		AllowPlaintextBackup option `json:"allow_plaintext_backup"`
		ConvergentEncryption option `json:"convergent_encryption"`
		AutoRotatePeriod     option `json:"auto_rotate_period"`
	}
	if err := decode(body, &p); err != nil {
		return Reply{}, err
	}
	if p.Type != keyType {
		return Reply{}, badRequest("type=%.64s is not supported; send type=%s", cmp.Or(p.Type, "aes256-gcm96"), keyType)
	}
	if err := cmp.Or(
		p.Derived.only("derived", "false"), p.Exportable.only("exportable", "false"),
		p.AllowPlaintextBackup.only("allow_plaintext_backup", "false"),
		p.ConvergentEncryption.only("convergent_encryption", "false"), p.AutoRotatePeriod.only("auto_rotate_period", "0", "0s"),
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
