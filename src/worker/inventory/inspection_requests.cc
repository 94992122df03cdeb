#include "worker/inventory/inspection_requests.h"

namespace exactsplit {

void to_json(nlohmann::json& document, const InspectedFiles& inspected) {
  document = {{"files", inspected.files}, {"checksums", nlohmann::json::array()}};
  for (const InputFile& file : inspected.files) {
    document["checksums"].push_back(file.partial_checksum);
    document["csv_endings"].push_back(file.csv_ending);
  }
}

void from_json(const nlohmann::json& document, InspectedFiles& inspected) {
  document.at("files").get_to(inspected.files);
  for (size_t index = 0; index < inspected.files.size(); ++index) {
    inspected.files[index].partial_checksum = document.at("checksums").at(index);
    // Release 0.6.0 sends none.
    if (document.contains("csv_endings"))
      document.at("csv_endings").at(index).get_to(inspected.files[index].csv_ending);
  }
}

}  // namespace exactsplit
