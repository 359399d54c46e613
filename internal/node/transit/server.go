package transit

import (
	"net/http"
	"net/url"
	"strconv"
	"time"

	"keelway.example/oncesig/internal/protocol/status"
)

// State is what a coordinator tells anyone who asks in Vault's words.
type State struct {
	CanSign            bool   // if not, it is "sealed"
	Cluster            string // its ID, in hex
	Threshold, Parties int
}

// Probes answer the paths that need no token.
var Probes = map[string]func(State, url.Values) Reply{
	"/v1/sys/health":      health,
	"/v1/sys/seal-status": sealStatus,
	"/v1/sys/init": func(State, url.Values) Reply {
		return Reply{http.StatusOK, encode(map[string]bool{"initialized": true})}
	},
	"/v1/sys/leader": leader,
}

const product = "oncesig"

// common is the part that health and seal-status share.
type common struct {
	Initialized bool   `json:"initialized"`
	Sealed      bool   `json:"sealed"`
	Version     string `json:"version"`
	ClusterName string `json:"cluster_name"`
	ClusterID   string `json:"cluster_id"`
}

func commonOf(s State) common { return common{true, !s.CanSign, status.Version, product, s.Cluster} }

// health lets its caller choose the status of each state, as Vault's Go client does.
func health(s State, query url.Values) Reply {
	code, parameter := http.StatusOK, "activecode"
	if !s.CanSign {
		code, parameter = http.StatusServiceUnavailable, "sealedcode"
	}
	if chosen := query.Get(parameter); chosen != "" {
		var err error
		if code, err = strconv.Atoi(chosen); err != nil || code < http.StatusOK || code > 999 {
			return Refuse(badRequest("%s must be an HTTP status from 200 to 999", parameter))
		}
	}
	if code == http.StatusNoContent || code == http.StatusNotModified {
		return Reply{Status: code}
	}
	return Reply{code, encode(struct {
		common
		Standby            bool   `json:"standby"`
		PerformanceStandby bool   `json:"performance_standby"`
		Performance        string `json:"replication_performance_mode"`
		Recovery           string `json:"replication_dr_mode"`
		Time               int64  `json:"server_time_utc"`
		Enterprise         bool   `json:"enterprise"`
		Echo               int    `json:"echo_duration_ms"`
		Skew               int    `json:"clock_skew_ms"`
		Canary             int    `json:"replication_primary_canary_age_ms"`
	}{common: commonOf(s), Performance: "disabled", Recovery: "disabled", Time: time.Now().Unix()})}
}

func sealStatus(s State, _ url.Values) Reply {
	return Reply{http.StatusOK, encode(struct {
		common
		Type         string `json:"type"`
		Threshold    int    `json:"t"`
		Parties      int    `json:"n"`
		Progress     int    `json:"progress"`
		Nonce        string `json:"nonce"`
		BuildDate    string `json:"build_date"`
		Migration    bool   `json:"migration"`
		RecoverySeal bool   `json:"recovery_seal"`
		Storage      string `json:"storage_type"`
	}{common: commonOf(s), Type: "frost", Threshold: s.Threshold, Parties: s.Parties, Storage: product})}
}

// leader says that there is none: every gateway serves.
func leader(State, url.Values) Reply {
	return Reply{http.StatusOK, encode(struct {
		Enabled        bool      `json:"ha_enabled"`
		IsSelf         bool      `json:"is_self"`
		Since          time.Time `json:"active_time"`
		Address        string    `json:"leader_address"`
		ClusterAddress string    `json:"leader_cluster_address"`
		Standby        bool      `json:"performance_standby"`
		Log            int       `json:"performance_standby_last_remote_wal"`
	}{})}
}

var tokenCalls = map[string]func(*Request) (Reply, error){
	"/v1/auth/token/lookup-self": lookUpSelf,
	"/v1/auth/token/renew-self":  func(*Request) (Reply, error) { return Reply{}, badRequest("lease is not renewable") },
}

// lookUpSelf describes a token that lasts for as long as it is in the gateway's file.
// It repeats the token, because `vault login` stores what it is told.
func lookUpSelf(r *Request) (Reply, error) {
	return Reply{http.StatusOK, encode(envelope[map[string]any]{MountType: "token", Data: map[string]any{
		"id": r.Token, "display_name": r.Client.String(), "policies": []string{product}, "type": "service", "orphan": true,
		"renewable": false, "ttl": 0, "creation_ttl": 0, "explicit_max_ttl": 0, "expire_time": nil, "num_uses": 0,
		"creation_time": 0, "issue_time": unrecorded, "accessor": "", "entity_id": "", "path": "", "meta": nil,
	}})}, nil
}
