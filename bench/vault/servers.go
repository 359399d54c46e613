package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// connections is the most calls that are under way at once.
const connections = 2048

var web = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: connections}}

type server struct {
	name, url, token string
	cmd              *exec.Cmd
}

func (s *server) launch(dir string, argv ...string) error {
	s.cmd = exec.Command(argv[0], argv[1:]...)
	s.cmd.Env, s.cmd.SysProcAttr = append(os.Environ(), "HOME="+dir), &syscall.SysProcAttr{Setpgid: true}
	return s.cmd.Start()
}

func (s *server) stop() { _, _ = s.cmd.Process.Signal(os.Interrupt), s.cmd.Wait() }

func await(try func() error) (err error) {
	for range 600 {
		if err = try(); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

// startVault gives Vault its best case: storage in memory, no audit device, no
// TLS, and a token with one small policy.
func startVault(dir string) (*server, error) {
	address := fmt.Sprint("127.0.0.1:", *port)
	s := &server{name: "Vault", url: "http://" + address, token: "root"}
	if err := s.launch(dir, *vaultPath, "server", "-dev", "-dev-root-token-id=root", "-dev-no-store-token", "-log-level=error", "-dev-listen-address="+address); err != nil {
		return nil, err
	}
	var reply struct {
		Auth struct {
			Token string `json:"client_token"`
		}
	}
	err := await(func() error { return post(s, "sys/mounts/transit", `{"type":"transit"}`, &reply) })
	if err == nil {
		err = post(s, "sys/policies/acl/signer", `{"policy":"path \"transit/*\" {capabilities=[\"create\",\"update\"]}"}`, &reply)
	}
	if err == nil {
		err = post(s, "auth/token/create", `{"policies":["signer"],"no_default_policy":true}`, &reply)
	}
	s.token = reply.Auth.Token
	return s, err
}

func startOncesig(dir string) (*server, error) {
	s := &server{name: "oncesig", url: fmt.Sprint("http://127.0.0.1:", *port+100)}
	if err := s.launch(dir, *oncesigPath, "dev", "--dir", dir+"/dev", "--port", strconv.Itoa(*port+100), "--pool", "2000000", "--postgres", *postgres); err != nil {
		return nil, err
	}
	var dev struct{ Token string }
	err := await(func() error {
		text, _ := os.ReadFile(dir + "/dev/dev.json")
		return json.Unmarshal(text, &dev)
	})
	s.token = dev.Token
	return s, err
}

func post[Reply any](s *server, path, body string, reply *Reply) error {
	request, err := http.NewRequest(http.MethodPost, s.url+"/v1/"+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("X-Vault-Token", s.token)
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case err != nil || response.StatusCode == http.StatusNoContent:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %s: %s", path, response.Status, text)
	}
	return json.Unmarshal(text, reply)
}

func (s *server) makeKeys(n int) ([]ed25519.PublicKey, error) {
	keys := make([]ed25519.PublicKey, n)
	var group errgroup.Group
	group.SetLimit(64)
	for i := range keys {
		group.Go(func() error {
			var reply struct {
				Data struct {
					Keys map[int]struct {
						Public []byte `json:"public_key"`
					}
				}
			}
			err := post(s, fmt.Sprint("transit/keys/k", i), `{"type":"ed25519"}`, &reply)
			keys[i] = reply.Data.Keys[1].Public
			return err
		})
	}
	return keys, group.Wait()
}

// cpu is the time that the server's process and its children have used.
func (s *server) cpu() (total time.Duration) {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		fields, pid := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:])), strconv.Itoa(s.cmd.Process.Pid)
		if len(fields) > 12 && (fields[1] == pid || path == "/proc/"+pid+"/stat") {
			user, _ := strconv.Atoi(fields[11])
			system, _ := strconv.Atoi(fields[12])
			total += time.Duration(user+system) * 10 * time.Millisecond
		}
	}
	return total
}
