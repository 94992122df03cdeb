#pragma once

#include <arrow/api.h>
#include <arrow/io/memory.h>
#include <arrow/json/from_string.h>
#include <parquet/arrow/writer.h>

#include "common/bytes.h"

namespace exactsplit {

using NamedArrays = std::vector<std::pair<std::string, std::shared_ptr<arrow::Array>>>;

inline std::shared_ptr<arrow::Array> parse_array(const std::shared_ptr<arrow::DataType>& type, std::string_view json) {
  return arrow::json::ArrayFromJSONString(type, json).ValueOrDie();
}

inline Bytes encode_parquet(const NamedArrays& columns, const std::shared_ptr<parquet::WriterProperties>& properties =
                                                            parquet::default_writer_properties()) {
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const auto& [name, array] : columns) {
    fields.push_back(arrow::field(name, array->type(), array->null_count() > 0));
    arrays.push_back(array);
  }
  const auto stream = arrow::io::BufferOutputStream::Create().ValueOrDie();
  PARQUET_THROW_NOT_OK(parquet::arrow::WriteTable(*arrow::Table::Make(arrow::schema(fields), arrays),
                                                  arrow::default_memory_pool(), stream,
                                                  properties->max_row_group_length(), properties));
  return stream->Finish().ValueOrDie()->ToString();
}

}  // namespace exactsplit
