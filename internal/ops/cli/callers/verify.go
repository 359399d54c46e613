package callers

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/ops/cli/command"
)

func init() { command.Register("", newVerifyCmd) }

var errNotSignature = errors.New("a signature is 64 bytes: in base64, in hex, or raw in a file")

func newVerifyCmd() *cobra.Command {
	var key, group, signature string
	cmd := &cobra.Command{
		Use:   "verify --key KEY --signature SIGNATURE (--message TEXT | --in FILE)",
		Short: "Check a signature",
		Long:  "Check a signature. The cluster is called only if the key is given by its label.",
		Args:  flagsOnly,
	}
	conn, input, path := command.AddConnectFlags(cmd), command.AddMessageFlags(cmd), command.AddPathFlag(cmd)
	cmd.Flags().StringVar(&key, "key", "", "the key's ID, its PEM file, or its label")
	cmd.Flags().StringVar(&group, "group", client.DefaultGroup, "where to look for a label")
	cmd.Flags().StringVar(&signature, "signature", "", "the signature in base64 or hex, or a file with it")
	_ = cmd.MarkFlagRequired("key")
	_ = cmd.MarkFlagRequired("signature")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		var result client.Result
		if result.Curve, err = conn.Curve(); err != nil {
			return err
		}
		if result.Message, err = input.Read(cmd, result.Curve); err != nil {
			return err
		}
		if result.Signature, err = readSignature(signature); err != nil {
			return fmt.Errorf("--signature: %w", err)
		}
		parent, err := readPublicKey(cmd, conn, group, key)
		if err != nil {
			return fmt.Errorf("--key: %w", err)
		}
		binding := frost.On(ec.Curve(result.Curve))
		if err := binding.CheckPath(path.String()); err != nil {
			return fmt.Errorf("--path: %w", err)
		}
		if result.Key, err = path.Of(binding, parent); err != nil || !result.Valid() {
			return fmt.Errorf("the signature is NOT valid for key %s and this message of %d bytes, on %v", result.Key, len(result.Message), result.Curve)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), "valid")
		return err
	}
	return cmd
}

// readSmallFile reads no more than a key or a signature could take.
func readSmallFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, 4096))
}

func readSignature(arg string) ([]byte, error) {
	if signature, err := parseSignature(arg); err == nil {
		return signature, nil
	}
	content, err := readSmallFile(arg)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w (%w)", errNotSignature, err)
	case len(content) == ed25519.SignatureSize:
		return content, nil
	}
	return parseSignature(string(content))
}

func parseSignature(text string) ([]byte, error) {
	text = strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), "")
	for _, decode := range []func(string) ([]byte, error){
		hex.DecodeString, base64.RawStdEncoding.DecodeString, base64.RawURLEncoding.DecodeString,
	} {
		if signature, err := decode(strings.TrimRight(text, "=")); err == nil && len(signature) == ed25519.SignatureSize {
			return signature, nil
		}
	}
	return nil, errNotSignature
}

func readPublicKey(cmd *cobra.Command, conn *command.ConnectFlags, group, arg string) (client.KeyID, error) {
	if id, err := client.ParseKeyID(arg); err == nil {
		return id, nil
	}
	content, err := readSmallFile(arg)
	switch {
	case err == nil:
		return parsePublicKey(content)
	case !errors.Is(err, fs.ErrNotExist):
		return client.KeyID{}, err
	}
	c, err := conn.Open()
	if err != nil {
		return client.KeyID{}, fmt.Errorf("%q is neither 64 hex digits nor a file; to find it as a label, %w", arg, err)
	}
	defer c.Close()
	return resolveKey(cmd.Context(), c, group, arg)
}

func parsePublicKey(text []byte) (client.KeyID, error) {
	if block, _ := pem.Decode([]byte(strings.TrimPrefix(string(text), "\ufeff"))); block != nil {
		parsed, _ := x509.ParsePKIXPublicKey(block.Bytes)
		if key, ok := parsed.(ed25519.PublicKey); ok {
			return client.KeyID(key), nil
		}
	}
	return client.KeyID{}, errors.New("the file is not an Ed25519 public key in PEM; `oncesig keys show --pem` writes one")
}
