package apiserver_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// A new method fails this test until it is charged, or is listed as free.
func TestEveryMethodIsAdmittedAndCharged(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		key, id := r.key.String(), r.id("a")
		sign := &pb.SignRequest{Key: key, RequestId: &id, Message: []byte("hi")}
		freezes := &pb.FreezeRequest{Keys: []*pb.FreezeTarget{{Key: key}}}
		lot := service.CreateKeys{Group: "default", Labels: []string{"old"}, Import: new(service.Import)}
		charged := map[string]proto.Message{
			"Sign": sign, "SignBatch": &pb.SignBatchRequest{Requests: []*pb.SignRequest{sign}},
			"Lookup": &pb.LookupRequest{RequestId: id}, "LookupMessage": &pb.LookupMessageRequest{RequestId: id, Key: key},
			"Cancel":     &pb.CancelRequest{RequestId: id, Key: key},
			"CreateKeys": &pb.CreateKeysRequest{Labels: []string{"new"}}, "ImportKeys": &pb.ImportKeysRequest{Lot: codec.Append(nil, lot.LotFields)},
			"ListKeys": &pb.ListKeysRequest{}, "GetKey": &pb.GetKeyRequest{Id: key}, "VouchKeys": &pb.VouchKeysRequest{Keys: []*pb.Key{{Id: key}}},
			"Freeze": freezes, "Thaw": freezes, "GetFreezes": freezes, "MaySign": &pb.MaySignRequest{}, "ListJobs": &pb.ListJobsRequest{},
		}
		free := []string{"GetStamp", "GetStatus", "GetCoordinator", "GetManifest", "GetSignedState"}

		conn, err := grpc.NewClient(r.Address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(r.Dial))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		r.limit(1, "")
		r.signMany(50)
		withToken := metadata.AppendToOutgoingContext(t.Context(), "authorization", r.auth)
		for _, method := range pb.Signer_ServiceDesc.Methods {
			name := method.MethodName
			path := "/" + pb.Signer_ServiceDesc.ServiceName + "/" + name
			err := conn.Invoke(t.Context(), path, new(emptypb.Empty), new(emptypb.Empty))
			if (status.Code(err) == codes.Unauthenticated) == (name == "GetCoordinator") {
				t.Errorf("%s with no token got %v", name, err)
			}
			if request, ok := charged[name]; ok {
				if err := conn.Invoke(withToken, path, request, new(emptypb.Empty)); !strings.Contains(status.Convert(err).Message(), pb.OverRateLimit) {
					t.Errorf("%s over the rate limit got %v", name, err)
				}
			} else if !slices.Contains(free, name) {
				t.Errorf("%s is neither charged nor free", name)
			}
		}
		if streams := pb.Signer_ServiceDesc.Streams; len(streams) != 1 {
			t.Errorf("TestARateLimitCoversEveryCallThatReachesTheParties knows one stream of %d", len(streams))
		}
	})
}
