add_library(exactsplit_simulator STATIC model_job.cc random_faults.cc simulated_cluster.cc simulated_worker.cc)
target_include_directories(exactsplit_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(exactsplit_simulator PUBLIC exactsplit_protocol GTest::gtest_main)

# A run allocates millions of messages. A large thread cache and huge pages halve its time.
set(malloc_tunables GLIBC_TUNABLES=glibc.malloc.tcache_count=65535:glibc.malloc.hugetlb=1)

add_executable(simulation_test random_faults_test.cc recovery_test.cc)
target_link_libraries(simulation_test PRIVATE exactsplit_simulator)
foreach(shard_index RANGE 7)
  add_test(NAME simulation_${shard_index} COMMAND simulation_test)
  set_tests_properties(simulation_${shard_index} PROPERTIES
    LABELS simulation ENVIRONMENT "${malloc_tunables};GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${shard_index}")
endforeach()

add_executable(mutation_test mutation_test.cc)
target_link_libraries(mutation_test PRIVATE exactsplit_simulator)
add_test(NAME mutation COMMAND mutation_test)
set_tests_properties(mutation PROPERTIES LABELS simulation ENVIRONMENT ${malloc_tunables})
