apiVersion: v2
name: exactsplit
description: Workers of exactsplit. The archive's docs/kubernetes.md has the steps.
version: 0.7.0
