#pragma once

#include <iostream>
#include <span>

namespace exactsplit {

// A stream that writes to `destination`, discards what does not fit, and reads what it has written. Not thread-safe.
class SpanStream final : public std::iostream {
 public:
  explicit SpanStream(std::span<char> destination) : std::iostream(nullptr), buffer_(destination) { rdbuf(&buffer_); }

 private:
  class SpanBuffer final : public std::streambuf {
   public:
    explicit SpanBuffer(std::span<char> bytes) {
      setp(bytes.data(), bytes.data() + bytes.size());
      setg(bytes.data(), bytes.data(), bytes.data());
    }

   protected:
    int_type overflow(int_type character) override { return traits_type::not_eof(character); }

    int_type underflow() override {
      setg(eback(), gptr(), pptr());
      return gptr() == egptr() ? traits_type::eof() : traits_type::to_int_type(*gptr());
    }

    // Supports only tellp.
    pos_type seekoff(off_type offset, std::ios::seekdir origin, std::ios::openmode mode) override {
      return offset == 0 && origin == std::ios::cur && mode == std::ios::out ? pptr() - pbase() : -1;
    }
  };

  SpanBuffer buffer_;
};

}  // namespace exactsplit
