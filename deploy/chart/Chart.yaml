apiVersion: v2
name: homing
description: Balancers, bridges and backends that keep sessions alive as phones change network
version: 0.4.0
appVersion: 0.4.0
# One Service has a port on both UDP and TCP.
kubeVersion: ">=1.26.0-0"
