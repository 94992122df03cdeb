#pragma once

#include "net/tls/credentials.h"

namespace exactsplit {

// Sets the PEM fields to a new CA for `credentials.cluster_id`, and an ECDSA P-256 key and certificate for both clients
// and servers. The CA's own key is discarded. The certificates are valid at any time, so no clock can stop a cluster.
void generate_certificates(Credentials& credentials);

}  // namespace exactsplit
