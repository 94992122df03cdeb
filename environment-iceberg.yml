# The environment of tests/iceberg and tests/engines. PyIceberg's build needs another Python than environment.yml has.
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
  - pytest=9.1
  - pytest-xdist=3.8
  - pytest-timeout=2.4
