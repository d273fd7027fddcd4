package archive

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// A bucket is a store that speaks S3. An object goes in one request, so it can have at most 5 GB.
type bucket struct {
	client       *minio.Core
	name, prefix string
}

func openBucket(name, prefix, endpoint, region, credentialsFile string, timeout time.Duration) (store, error) {
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, err
	}
	u, err := url.Parse(cmp.Or(endpoint, "https://s3.amazonaws.com"))
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.User != nil || strings.Trim(u.Path, "/") != "" {
		return nil, fmt.Errorf("the endpoint %q is not like https://host:port", endpoint)
	}
	keys := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}})
	if credentialsFile != "" {
		keys = credentials.NewFileAWSCredentials(credentialsFile, "default")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = timeout + longestDrain // so that only the watch ends a call
	client, err := minio.NewCore(u.Host, &minio.Options{
		Transport:  watchedTransport{transport},
		Creds:      keys,
		Secure:     u.Scheme == "https",
		Region:     cmp.Or(region, "us-east-1"),
		MaxRetries: 1, // attempts, in all: a second would use the name again
	})
	return &bucket{client, name, strings.Trim(path.Clean("/"+prefix), "/")}, err
}

// put does not ask the store to refuse a name that is taken, since some refuse that request itself. FreshName makes it needless.
func (b *bucket) put(ctx context.Context, o Object, md5 []byte, content io.Reader) error {
	options := minio.PutObjectOptions{DisableContentSha256: true} // in chunks, that is: the whole has been hashed
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, o.Name), content, o.Size,
		base64.StdEncoding.EncodeToString(md5), hex.EncodeToString(o.SHA256[:]), options)
	return explain(err)
}

func (b *bucket) get(ctx context.Context, name string, offset, length int64, to io.Writer) error {
	var options minio.GetObjectOptions
	if length != whole {
		if err := options.SetRange(offset, offset+length-1); err != nil {
			return err
		}
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), options)
	if err != nil {
		return explain(err)
	}
	defer body.Close()
	var part io.Reader = body
	if length != whole {
		part = io.LimitReader(body, length+1) // enough to show that a store has ignored the range
	}
	_, err = io.Copy(to, part)
	return err
}

func (b *bucket) list(ctx context.Context, folder, after string, visit func(Object) bool) error {
	root := strings.TrimPrefix(b.prefix+"/", "/")
	options := minio.ListObjectsOptions{Prefix: root + strings.TrimPrefix(folder+"/", "./"), Recursive: true}
	if after != "" {
		options.StartAfter = root + after
	}
	for o := range b.client.ListObjectsIter(ctx, b.name, options) {
		if o.Err != nil {
			return explain(o.Err)
		}
		if !visit(Object{Name: strings.TrimPrefix(o.Key, root), Size: o.Size}) {
			return nil
		}
	}
	return ctx.Err()
}

func (b *bucket) remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
}

// mayPass holds for every failure but a refusal, and a mistake on this side.
func (*bucket) mayPass(err error) bool {
	for _, lasting := range []error{ErrExists, ErrMissing, ErrCorrupt, ErrFull, errBadName, fs.ErrNotExist, fs.ErrPermission} {
		if errors.Is(err, lasting) {
			return false
		}
	}
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	switch answer.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return true
	case http.StatusNotFound:
		return !isStoresOwn(answer)
	}
	return answer.StatusCode < http.StatusMultipleChoices || answer.StatusCode >= http.StatusInternalServerError || answer.Code == "RequestTimeout"
}

// isStoresOwn reports whether an answer had S3's form. For any other the client makes up a code, such as NoSuchKey.
func isStoresOwn(answer minio.ErrorResponse) bool { return answer.XMLName.Local != "" }

// explain adds one of this package's errors to a store's, if one fits.
func explain(err error) error {
	var meaning error
	switch answer := minio.ToErrorResponse(err); {
	case answer.StatusCode == http.StatusPreconditionFailed:
		meaning = ErrExists
	case answer.StatusCode == http.StatusNotFound && !isStoresOwn(answer):
		return errors.New("the answer is a 404 that does not come from an S3 store, but perhaps from a proxy before it")
	case answer.StatusCode == http.StatusForbidden:
		meaning = fs.ErrPermission
	case answer.Code == minio.NoSuchKey:
		meaning = ErrMissing
	case answer.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		meaning = ErrCorrupt
	case answer.StatusCode == http.StatusInsufficientStorage, strings.Contains(answer.Code, "QuotaExceeded"):
		meaning = ErrFull
	default:
		return err
	}
	return fmt.Errorf("%w: %w", meaning, err)
}
