package command

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/tokenfile"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// ConnectFlags says which coordinators a command calls, and as whom. Each flag
// has an environment variable, which counts only where no flag settles the matter.
type ConnectFlags struct {
	urls                    []string
	dev, tokenFile          string
	manifest, secret, roots string
	curve                   string
	timeout                 time.Duration
	given                   func(flag string) bool
	// Public is set by a command that needs no rights, and so no secret.
	Public bool
}

// AddURLFlags is for a command that knows who is asking.
func AddURLFlags(cmd *cobra.Command) *ConnectFlags {
	c, flags := &ConnectFlags{given: cmd.Flags().Changed}, cmd.Flags()
	flags.StringSliceVar(&c.urls, "url", nil, "coordinator `URL`s, in order of preference ($ONCESIG_URL)")
	flags.StringVar(&c.dev, "dev", "", "take URLs and token from the `DIR` of a running 'oncesig dev' ($ONCESIG_DEV)")
	flags.StringVar(&c.roots, "ca", "", "PEM `FILE` of the certificates to trust for https ($ONCESIG_CA)")
	flags.DurationVar(&c.timeout, "timeout", client.DefaultTimeout, "how long to keep trying ($ONCESIG_TIMEOUT)")
	return c
}

// AddTokenFlags is for a command that calls only gateways.
func AddTokenFlags(cmd *cobra.Command) *ConnectFlags {
	c := AddURLFlags(cmd)
	cmd.Flags().StringVar(&c.tokenFile, "token-file", "", "`FILE` with a gateway's token (or the token itself in $ONCESIG_TOKEN)")
	return c
}

// OpenOn is [ConnectFlags.Open] for a command that has read the manifest itself.
func (c *ConnectFlags) OpenOn(m *manifest.Manifest) (*client.Client, error) {
	c.curve = m.Binding.Curve().String()
	return c.Open()
}

// AddConnectFlags adds the flags that say where the cluster is, and who is asking.
func AddConnectFlags(cmd *cobra.Command) *ConnectFlags {
	c, flags := AddTokenFlags(cmd), cmd.Flags()
	flags.StringVar(&c.secret, "client", "", "`FILE` with a client's secret, in place of a token ($ONCESIG_CLIENT)")
	flags.StringVar(&c.manifest, "manifest", "", "the cluster's manifest `FILE`, if there is no token ($ONCESIG_MANIFEST)")
	flags.StringVar(&c.curve, "curve", "", "secp256k1 if the cluster is for Bitcoin, where no manifest or --dev says so ($ONCESIG_CURVE)")
	cmd.MarkFlagsMutuallyExclusive("token-file", "client")
	return c
}

// Open returns a client, which the caller closes.
func (c *ConnectFlags) Open() (*client.Client, error) { return c.OpenAs(c.access) }

// OpenAs is [ConnectFlags.Open] for a command that knows who is asking.
func (c *ConnectFlags) OpenAs(who func(devToken string) (client.Access, error)) (*client.Client, error) {
	if text := strings.TrimSpace(os.Getenv("ONCESIG_TIMEOUT")); text != "" && !c.given("timeout") {
		var err error
		if c.timeout, err = time.ParseDuration(text); err != nil || c.timeout <= 0 {
			return nil, fmt.Errorf("ONCESIG_TIMEOUT is %q, and must be a time above zero, such as 10s", text)
		}
	}
	if c.timeout <= 0 {
		return nil, errors.New("--timeout must be above zero")
	}
	urls, dev, err := c.coordinators()
	if err != nil {
		return nil, err
	}
	access, err := who(dev.Token)
	if err != nil {
		return nil, err
	}
	if access.Identity == nil {
		if access.Curve, err = c.Curve(); err != nil {
			return nil, err
		}
	}
	if access.TLS, err = trustOnly(cmp.Or(c.roots, os.Getenv("ONCESIG_CA"))); err != nil {
		return nil, err
	}
	return client.New(client.Config{Coordinators: urls, Access: access, Timeout: c.timeout})
}

// Curve is the cluster's, for a command that may not call it.
func (c *ConnectFlags) Curve() (curve client.Curve, err error) {
	_, dev, _ := c.coordinators() // a cluster that is not running has no say
	if path := cmp.Or(c.manifest, os.Getenv("ONCESIG_MANIFEST")); path != "" && c.curve == "" && (c.manifest != "" || dev.Curve == "") {
		switch m, err := manifest.Load(path); {
		case err == nil:
			return client.Curve(m.Binding.Curve()), nil
		case c.manifest != "" || !errors.Is(err, os.ErrNotExist): // the variable may be for another directory
			return 0, err
		}
	}
	err = curve.UnmarshalText([]byte(cmp.Or(c.curve, dev.Curve, os.Getenv("ONCESIG_CURVE"))))
	return curve, err
}

// Located reports whether a flag or the environment says where the cluster is.
func (c *ConnectFlags) Located() bool {
	return len(c.urls) > 0 || c.dev != "" || os.Getenv("ONCESIG_URL") != "" || os.Getenv("ONCESIG_DEV") != ""
}

func (c *ConnectFlags) coordinators() (urls []string, file devFile, err error) {
	urls, dev := c.urls, c.dev
	if len(urls) == 0 && dev == "" {
		urls = strings.FieldsFunc(os.Getenv("ONCESIG_URL"), func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	}
	// A dev cluster's token goes to another URL only if flags name both.
	if len(urls) == 0 && dev == "" {
		dev = os.Getenv("ONCESIG_DEV")
	}
	if dev == "" {
		if len(urls) == 0 {
			return nil, file, errors.New("say where the cluster is: --url URL, or --dev DIR for `oncesig dev` (or set ONCESIG_URL or ONCESIG_DEV)")
		}
		return urls, file, nil
	}
	file, err = readDevFile(dev)
	if len(urls) == 0 {
		for _, coordinator := range file.Coordinators {
			urls = append(urls, coordinator.URL)
		}
	}
	return urls, file, err
}

// devFile is what commands read of dev.json.
type devFile struct {
	Token, Curve string
	Coordinators []struct{ URL string }
}

func readDevFile(dir string) (file devFile, _ error) {
	path := filepath.Join(dir, "dev.json")
	text, err := os.ReadFile(path)
	if err != nil {
		return file, fmt.Errorf("%w; `oncesig dev --dir %s` writes it once it can sign", err, dir)
	}
	if err := json.Unmarshal(text, &file); err != nil {
		return devFile{}, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func (c *ConnectFlags) access(devToken string) (client.Access, error) {
	if c.tokenFile != "" {
		text, err := os.ReadFile(c.tokenFile)
		for _, token := range tokenfile.Lines(text) {
			return client.Access{Token: token}, err
		}
		return client.Access{}, cmp.Or(err, fmt.Errorf("%s is empty but for comments, and should hold a token", c.tokenFile))
	}
	secret, manifest := c.secret, cmp.Or(c.manifest, os.Getenv("ONCESIG_MANIFEST"))
	if secret == "" {
		secret = os.Getenv("ONCESIG_CLIENT")
		token := os.Getenv("ONCESIG_TOKEN")
		switch {
		case devToken != "":
			return client.Access{Token: devToken}, nil
		case token != "" && secret != "":
			return client.Access{}, errors.New("both ONCESIG_TOKEN and ONCESIG_CLIENT are set; unset one")
		case token != "":
			return client.Access{Token: token}, nil
		case secret == "" && c.Public:
			return Visit(manifest)
		case secret == "":
			return client.Access{}, errors.New("say who is asking: ONCESIG_TOKEN or --token-file for a gateway, or --client with --manifest")
		}
	}
	if manifest == "" {
		return client.Access{}, errors.New("a client's secret needs the cluster's manifest: give --manifest FILE")
	}
	identity, err := client.LoadIdentity(manifest, secret)
	return client.Access{Identity: identity}, err
}

// Visit is the access of a caller who has the manifest and no secret.
func Visit(manifestPath string) (client.Access, error) {
	if manifestPath == "" {
		return client.Access{}, errors.New("give the cluster's manifest with --manifest FILE, or a gateway's token")
	}
	manifest, err := os.ReadFile(manifestPath)
	if err != nil {
		return client.Access{}, err
	}
	visitor, err := secret.Visitor(rand.Reader)
	if err != nil {
		return client.Access{}, err
	}
	identity, err := client.ParseIdentity(manifest, visitor)
	return client.Access{Identity: identity}, err
}

// trustOnly trusts the certificates in a file, or with no file the system's.
func trustOnly(path string) (*tls.Config, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return &tls.Config{RootCAs: roots}, nil
}
