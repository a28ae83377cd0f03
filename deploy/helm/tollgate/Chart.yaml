apiVersion: v2
name: tollgate
description: The nodes, witnesses and exporter of a Tollgate ledger. See deploy/README.md.
version: 1.0.0
appVersion: 1.0.0
kubeVersion: ">= 1.29.0-0"
