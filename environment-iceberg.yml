# The environment of tests/iceberg, tests/engines and tests/kubernetes. PyIceberg's build needs another Python than
# environment.yml has.
name: exactsplit-iceberg
channels: [conda-forge]
dependencies:
  - python=3.13
  - pyiceberg=0.11
  - pyarrow=25.0
  - pandas=3.0
  - sqlalchemy=2.1
  - postgresql=16
  - psycopg=3.2
  - pyspark=4.1
  - openjdk=21
  - polars=1.44
  - kubernetes-server=1.34
  - kubernetes-client=1.34
  - kubernetes-helm=4.2
  - etcd=3.4
  - crane=0.21
  - pytest=9.1
  - pytest-xdist=3.8
  - pytest-timeout=2.4
