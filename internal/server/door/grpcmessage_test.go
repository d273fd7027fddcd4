package door

import (
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"io"
	"net/http"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestALongOrCompressedMessageGetsAProblem(t *testing.T) {
	r := newRig(t)
	_, err := r.clearing(alice).Put(t.Context(), &pb.PutRequest{Data: make([]byte, maxMessage)})
	wantRefusal(t, problemIn(err), pb.Code_CODE_TOO_LARGE)

	s := must(r.clearing(alice).Connect(t.Context()))
	s.Send(&pb.ClientBatch{Requests: []*pb.Request{{Body: &pb.Request_Put{Put: &pb.PutRequest{Data: make([]byte, maxMessage)}}}}})
	_, err = s.Recv()
	wantRefusal(t, problemIn(err), pb.Code_CODE_TOO_LARGE)

	settings := must(r.authority.Issue(alice)).ClientTLS()
	onlyHTTP2 := new(http.Protocols)
	onlyHTTP2.SetHTTP2(true)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: settings, Protocols: onlyHTTP2}}
	defer web.CloseIdleConnections()
	for _, name := range []string{"gzip", "deflate"} {
		wantRefusal(t, problemIn(r.postGRPC(web, pay(1), name, nil)), pb.Code_CODE_MALFORMED)
	}
}

// postGRPC pays as a gRPC library does that is built on a general HTTP client. It only says that it has compressed the message.
func (r *rig) postGRPC(web *http.Client, in proto.Message, compression string, out proto.Message) error {
	body := binary.BigEndian.AppendUint32([]byte{byte(min(len(compression), 1))}, uint32(proto.Size(in)))
	body = append(body, must(proto.Marshal(in))...)
	request := must(http.NewRequest("POST", "https://"+r.address+"/tollgate.v1.Clearing/Pay", bytes.NewReader(body)))
	request.Header.Set("Content-Type", "application/grpc")
	request.Header.Set("Grpc-Encoding", compression)
	response := must(web.Do(request))
	defer response.Body.Close()
	answer := must(io.ReadAll(response.Body))
	if response.Trailer.Get("Grpc-Status") == "0" {
		return proto.Unmarshal(answer[prefixBytes:], out)
	}
	details := response.Trailer.Get("Grpc-Status-Details-Bin") + response.Header.Get("Grpc-Status-Details-Bin")
	failure := status.New(codes.Unknown, string(answer)).Proto()
	must(0, proto.UnmarshalOptions{Merge: true}.Unmarshal(must(base64.RawStdEncoding.DecodeString(details)), failure))
	return status.ErrorProto(failure)
}

func TestGRPCServesACallerThatAlsoOffersHTTP1(t *testing.T) {
	r := newRig(t)
	offeringBoth := func() *tls.Config {
		settings := must(r.authority.Issue(alice)).ClientTLS()
		settings.NextProtos = []string{"h2", "http/1.1"}
		return settings
	}
	t.Run("and speaks HTTP/2", func(t *testing.T) {
		channel := must(grpc.NewClient(r.address, grpc.WithTransportCredentials(credentials.NewTLS(offeringBoth()))))
		defer channel.Close()
		if paid, err := pb.NewClearingClient(channel).Pay(t.Context(), pay(1)); paid.GetState() != pb.State_STATE_COMMITTED {
			t.Errorf("got {%v}, %v", paid, err)
		}
	})
	t.Run("and speaks HTTP/1.1", func(t *testing.T) {
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: offeringBoth(), ForceAttemptHTTP2: true}}
		defer web.CloseIdleConnections()
		paid := new(pb.Payment)
		if err := r.postGRPC(web, pay(1), "", paid); err != nil || paid.State != pb.State_STATE_COMMITTED {
			t.Errorf("got {%v}, %v", paid, err)
		}
		unbalanced := pay(2)
		unbalanced.Terms.Legs[0].Amount--
		wantRefusal(t, problemIn(r.postGRPC(web, unbalanced, "", nil)), pb.Code_CODE_UNBALANCED)
		wantRefusal(t, problemIn(r.postGRPC(web, pay(3), "gzip", nil)), pb.Code_CODE_MALFORMED)
	})
}
