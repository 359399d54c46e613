// Command sigstore checks the server at VAULT_ADDR and VAULT_TOKEN with Vault's Go client. It
// then signs "hi" with the named key through sigstore's signer, verifies that, and prints it.
package main

import (
	"bytes"
	"crypto"
	"encoding/base64"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/hashicorp/vault/api"
	"github.com/sigstore/sigstore/pkg/signature/kms/hashivault"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	c := must(api.NewClient(api.DefaultConfig()))
	if must(c.Sys().Health()).Sealed || must(must(c.Auth().Token().LookupSelf()).TokenIsRenewable()) {
		log.Fatal("the server is sealed, or the token must be renewed")
	}
	message := []byte("hi")
	signer := must(hashivault.LoadSignerVerifier(hashivault.ReferenceScheme+os.Args[1], crypto.Hash(0)))
	signature := must(signer.SignMessage(bytes.NewReader(message)))
	_, err := signer.PublicKey()
	if err := errors.Join(err, signer.VerifySignature(bytes.NewReader(signature), bytes.NewReader(message))); err != nil {
		log.Fatal(err)
	}
	fmt.Println(base64.StdEncoding.EncodeToString(signature))
}
