package tollgate

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"unicode"
)

// Config says how to reach a cluster.
type Config struct {
	// Endpoints are nodes' URLs, such as https://pay.example.com:7400. Give several, from different zones.
	Endpoints []string
	// IndexURLs are needed only by [NewIndex].
	IndexURLs []string
	Token     string
	// TLS is nil to trust the system's authorities.
	TLS *tls.Config
}

// ConfigFromEnv reads TOLLGATE_ENDPOINTS, TOLLGATE_INDEX, TOLLGATE_CA, and TOLLGATE_TOKEN_FILE or else TOLLGATE_TOKEN.
// If there are no endpoints, it names the cluster of `tollgate up`.
func ConfigFromEnv() (config Config, err error) {
	list := func(name string) []string { return strings.Fields(strings.ReplaceAll(os.Getenv(name), ",", " ")) }
	config = Config{Endpoints: list("TOLLGATE_ENDPOINTS"), IndexURLs: list("TOLLGATE_INDEX"), Token: os.Getenv("TOLLGATE_TOKEN")}
	if len(config.Endpoints)+len(config.IndexURLs) == 0 {
		config.Endpoints, config.IndexURLs = []string{"http://127.0.0.1:7400"}, []string{"http://127.0.0.1:11400"}
	}
	if path := os.Getenv("TOLLGATE_TOKEN_FILE"); path != "" {
		if config.Token, err = readText(path); err != nil {
			return Config{}, err
		}
	}
	config.Token = strings.TrimSpace(config.Token)
	if path := os.Getenv("TOLLGATE_CA"); path != "" {
		pem, err := readText(path)
		if err != nil {
			return Config{}, err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.TLS.RootCAs.AppendCertsFromPEM([]byte(pem)) {
			return Config{}, fmt.Errorf("%s holds no certificate", path)
		}
	}
	return config, nil
}

// URLs checks the endpoints and the token, and gives the endpoints.
func (c Config) URLs() ([]*url.URL, error) {
	if len(c.Endpoints) == 0 {
		return nil, errors.New("there is no URL to connect to")
	}
	if strings.ContainsFunc(c.Token, func(r rune) bool { return r <= ' ' || r >= unicode.MaxASCII }) {
		return nil, errors.New("a token is one word of ASCII")
	}
	var urls []*url.URL
	for _, endpoint := range c.Endpoints {
		u, err := url.Parse(endpoint)
		if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" || strings.Trim(u.Path, "/") != "" {
			return nil, fmt.Errorf("%q is not like https://host:port", endpoint)
		}
		urls = append(urls, &url.URL{Scheme: u.Scheme, Host: u.Host})
	}
	return urls, nil
}
