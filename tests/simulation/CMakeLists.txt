add_library(exactsplit_simulator STATIC guessed_job.cc model_job.cc partial_memory.cc
  random_faults.cc simulated_cluster.cc simulated_worker.cc)
target_include_directories(exactsplit_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(exactsplit_simulator PUBLIC exactsplit_protocol GTest::gtest_main)

# A run allocates millions of messages. A large thread cache and huge pages halve its time.
set(malloc_tunables GLIBC_TUNABLES=glibc.malloc.tcache_count=65535:glibc.malloc.hugetlb=1)

add_executable(simulation_test checkpoint_test.cc churn_test.cc grid_test.cc guessed_job_test.cc liveness_test.cc membership_test.cc
  random_faults_test.cc recovery_test.cc reduction_test.cc slice_test.cc straggler_test.cc)
target_link_libraries(simulation_test PRIVATE exactsplit_simulator)
target_sources(simulation_test PRIVATE overload_test.cc)

# Divides the simulation tests that match FILTER among SHARD_COUNT tests, named NAME_<index % 8>_<index / 8>.
function(add_simulation_shards name shard_count filter)
  math(EXPR last_index "${shard_count} - 1")
  foreach(shard_index RANGE ${last_index})
    math(EXPR remainder "${shard_index} % 8")
    math(EXPR quotient "${shard_index} / 8")
    set(test_name ${name}_${remainder}_${quotient})
    add_test(NAME ${test_name} COMMAND simulation_test --gtest_filter=${filter})
    set_tests_properties(${test_name} PROPERTIES LABELS simulation
      ENVIRONMENT "${malloc_tunables};GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${shard_index}")
  endforeach()
endfunction()

# The asan preset runs simulation_0_*, in which one ThousandWorkerTest would take several minutes.
add_simulation_shards(simulation 32 -*ThousandWorkerTest*)
add_simulation_shards(simulation_thousand_workers 3 *ThousandWorkerTest*)

add_executable(mutation_test membership_mutation_test.cc mutation_test.cc)
target_link_libraries(mutation_test PRIVATE exactsplit_simulator)
# It replaces single objects of the library at link time, which a unity build has merged. Only the release preset runs it.
set_target_properties(mutation_test PROPERTIES EXCLUDE_FROM_ALL ${EXACTSPLIT_UNITY_BUILD})
add_test(NAME mutation COMMAND mutation_test)
set_tests_properties(mutation PROPERTIES LABELS simulation ENVIRONMENT ${malloc_tunables})

foreach(target exactsplit_simulator simulation_test mutation_test)
  use_precompiled_header(${target} protocol_test)
endforeach()
