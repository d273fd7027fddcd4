package archivetest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

const (
	bucket, key, secret = "tollgate", "test-key", "test-secret"

	identities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + key + `", "secretKey": "` + secret + `"}]}]}`
	credentialsFile = "[default]\naws_access_key_id = " + key + "\naws_secret_access_key = " + secret + "\n"
)

// Bucket starts a real store on loopback, which lasts as long as the test. It returns the address of an
// empty bucket there, as archive.Open takes it, with the endpoint and the credentials in it.
// It needs SeaweedFS's weed on the PATH. So its tests take the tag integration, and have RealBucket in their names for .ci/run to find.
func Bucket(t testing.TB) string {
	t.Helper()
	shorttest.Skip(t)
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "identities.json"), []byte(identities), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "credentials"), []byte(credentialsFile), 0o600))
	log, err := os.Create(filepath.Join(dir, "log"))
	must(t, err)
	defer log.Close()

	// Free ports on 127.0.0.1 would not stay so, since every connection on loopback takes its own from there.
	host := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))
	weed := exec.CommandContext(t.Context(), "weed", "-logtostderr", "server", "-dir="+dir, "-ip="+host, "-ip.bind="+host, "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=identities.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock")
	flags, endpoint := portFlags(t, host)
	weed.Args = append(weed.Args, flags...)
	weed.Dir = dir
	weed.Stdout = log
	weed.Stderr = log
	must(t, weed.Start())
	t.Cleanup(func() {
		_ = weed.Wait() // which says that it was killed
		if text, err := os.ReadFile(log.Name()); err == nil && t.Failed() {
			t.Logf("the store's log:\n%s", text)
		}
	})
	must(t, makeBucket(t.Context(), endpoint))
	return fmt.Sprintf("s3://%s/backups?endpoint=http://%s&credentials=%s", bucket, endpoint, filepath.Join(dir, "credentials"))
}

// portFlags chooses free ports. The last is the endpoint's.
func portFlags(t testing.TB, host string) (flags []string, endpoint string) {
	shorttest.Skip(t)
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, port := range []string{"port.grpc", "port"} {
			l, err := net.Listen("tcp", host+":0")
			must(t, err)
			defer l.Close()
			number := l.Addr().(*net.TCPAddr).Port
			flags = append(flags, fmt.Sprintf("-%s.%s=%d", service, port, number))
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, number)) }) // if the store has left one
			endpoint = l.Addr().String()
		}
	}
	return flags, endpoint
}

// makeBucket returns once the bucket has taken a few objects, outside the address's prefix.
// One is not enough: a new store takes the first at once, and then none for 15 s.
func makeBucket(ctx context.Context, endpoint string) error {
	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(key, secret, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for taken := 0; taken < 3; time.Sleep(100 * time.Millisecond) {
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}) // it may be there already
		_, err := client.PutObject(ctx, bucket, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{})
		if err == nil {
			taken++
		} else if ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
