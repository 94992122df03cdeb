#include "step/member_exchange.h"

#include "step/job_context.h"

namespace exactsplit {

MemberExchange& get_exchange(const JobContext& context) {
  static MemberExchange single_member_exchange;
  return context.exchange != nullptr ? *context.exchange : single_member_exchange;
}

}  // namespace exactsplit
