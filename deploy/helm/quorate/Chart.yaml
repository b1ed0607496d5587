apiVersion: v2
name: quorate
description: A Raft-replicated global transaction coordinator
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"
