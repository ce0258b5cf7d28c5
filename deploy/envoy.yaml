# Envoy behind `homing sidecar`, as in docs/sidecar.md. Only `udp_listener_config` is particular to Homing.
node: {id: server, cluster: servers}
static_resources:
  listeners:
  - address: {socket_address: {protocol: UDP, address: 203.0.113.7, port_value: 443}}
    udp_listener_config:
      # Uploads then cost the sidecar much less.
      downstream_socket_config: {prefer_gro: true}
      quic_options:
        connection_id_generator_config:
          name: envoy.quic.connection_id_generator.quic_lb
          typed_config:
            "@type": type.googleapis.com/envoy.extensions.quic.connection_id_generator.quic_lb.v3.Config
            server_id: {filename: /run/homing-sidecar/server-id}
            nonce_length_bytes: 4
            encryption_parameters: {name: homing, sds_config: {path_config_source: {path: /run/homing-sidecar/envoy-secret.json}}}
    filter_chains:
    - transport_socket:
        name: envoy.transport_sockets.quic
        typed_config:
          "@type": type.googleapis.com/envoy.extensions.transport_sockets.quic.v3.QuicDownstreamTransport
          downstream_tls_context:
            common_tls_context:
              tls_certificates: [{certificate_chain: {filename: server.pem}, private_key: {filename: server.key}}]
      filters:
      - name: envoy.filters.network.http_connection_manager
        typed_config:
          "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
          codec_type: HTTP3
          stat_prefix: public
          # It answers with the client's address. Put your own routes here.
          local_reply_config: {body_format: {text_format_source: {inline_string: "%DOWNSTREAM_DIRECT_REMOTE_ADDRESS_WITHOUT_PORT%\n"}}}
          route_config:
            virtual_hosts: [{name: all, domains: ["*"], routes: [{match: {prefix: /}, direct_response: {status: 200}}]}]
          http_filters:
          - {name: router, typed_config: {"@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router}}
