-- HMAC-SHA-256 and AES-128-GCM decryption for pullwire.lua, because Wireshark 4.0 gives Lua no
-- cipher. Not constant-time: for reading captures only. Words are signed 32-bit integers.
local band, bor, bxor, bnot, tobit = bit.band, bit.bor, bit.bxor, bit.bnot, bit.tobit
local lshift, rshift, rol, ror = bit.lshift, bit.rshift, bit.rol, bit.ror

local function read_words(text)
  local words = {}
  for index = 1, #text, 4 do
    local a, b, c, d = text:byte(index, index + 3)
    words[#words + 1] = bor(lshift(a, 24), lshift(b or 0, 16), lshift(c or 0, 8), d or 0)
  end
  return words
end

local function write_words(words)
  local pieces = {}
  for index, word in ipairs(words) do
    pieces[index] = string.char(rshift(word, 24), band(rshift(word, 16), 255),
                                band(rshift(word, 8), 255), band(word, 255))
  end
  return table.concat(pieces)
end

local function xor_strings(left, right)
  local pieces = {}
  for index = 1, #left do
    pieces[index] = string.char(bxor(left:byte(index), right:byte(index)))
  end
  return table.concat(pieces)
end

-- SHA-256 (FIPS 180-4). Its constants are the fractions of the roots of the first primes.
local initial_state, round_constants = {}, {}
for number = 2, 311 do
  local is_prime = true
  for divisor = 2, number - 1 do
    is_prime = is_prime and number % divisor ~= 0
  end
  if is_prime then
    round_constants[#round_constants + 1] = tobit(math.floor(number ^ (1 / 3) % 1 * 2 ^ 32))
    if #initial_state < 8 then
      initial_state[#initial_state + 1] = tobit(math.floor(math.sqrt(number) % 1 * 2 ^ 32))
    end
  end
end

local function compute_sha256(text)
  local padded = text .. "\128" .. ("\0"):rep((55 - #text) % 64) .. write_words({0, #text * 8})
  local state = {table.unpack(initial_state)}
  for start = 1, #padded, 64 do
    local w = read_words(padded:sub(start, start + 63))
    local a, b, c, d, e, f, g, h = table.unpack(state)
    for round = 1, 64 do
      if round > 16 then
        local x, y = w[round - 15], w[round - 2]
        w[round] = tobit(w[round - 16] + w[round - 7] + bxor(ror(x, 7), ror(x, 18), rshift(x, 3))
                         + bxor(ror(y, 17), ror(y, 19), rshift(y, 10)))
      end
      local first = h + bxor(ror(e, 6), ror(e, 11), ror(e, 25)) + bxor(band(e, f), band(bnot(e), g))
                    + round_constants[round] + w[round]
      local second = bxor(ror(a, 2), ror(a, 13), ror(a, 22))
                     + bxor(band(a, b), band(a, c), band(b, c))
      a, b, c, d, e, f, g, h = tobit(first + second), a, b, c, tobit(d + first), e, f, g
    end
    for index, word in ipairs({a, b, c, d, e, f, g, h}) do
      state[index] = tobit(state[index] + word)
    end
  end
  return write_words(state)
end

-- `key` has at most 64 bytes.
local function compute_hmac(key, text)
  local block = key .. ("\0"):rep(64 - #key)
  local inner = compute_sha256(xor_strings(block, ("\54"):rep(64)) .. text)
  return compute_sha256(xor_strings(block, ("\92"):rep(64)) .. inner)
end

-- AES (FIPS 197). The S-box is the inverse in GF(2^8), then an affine map.
local function double_byte(byte)
  return bxor(lshift(byte, 1), rshift(byte, 7) * 0x11b)
end

local substitution, mixed_column = {}, {}
do
  local powers, logarithms = {[0] = 1}, {[1] = 0}
  for exponent = 1, 254 do
    powers[exponent] = bxor(powers[exponent - 1], double_byte(powers[exponent - 1]))
    logarithms[powers[exponent]] = exponent
  end
  for byte = 0, 255 do
    local inverse = byte == 0 and 0 or powers[(255 - logarithms[byte]) % 255]
    local spread = bxor(inverse, inverse * 2, inverse * 4, inverse * 8, inverse * 16)
    local value = bxor(band(spread, 255), rshift(spread, 8), 0x63)
    local doubled = double_byte(value)
    substitution[byte] = value
    mixed_column[byte] = bor(lshift(doubled, 24), value * 0x10100, bxor(doubled, value))
  end
end

-- Takes one byte of each word, as ShiftRows does.
local function substitute_column(a, b, c, d)
  return bor(lshift(substitution[rshift(a, 24)], 24),
             lshift(substitution[band(rshift(b, 16), 255)], 16),
             lshift(substitution[band(rshift(c, 8), 255)], 8), substitution[band(d, 255)])
end

local function mix_column(a, b, c, d)
  return bxor(mixed_column[rshift(a, 24)], ror(mixed_column[band(rshift(b, 16), 255)], 8),
              ror(mixed_column[band(rshift(c, 8), 255)], 16), ror(mixed_column[band(d, 255)], 24))
end

local function expand_key(key)
  local words, constant = read_words(key), 1
  for index = 5, 44 do
    local word = words[index - 1]
    if index % 4 == 1 then
      word = bxor(rol(substitute_column(word, word, word, word), 8), lshift(constant, 24))
      constant = double_byte(constant)
    end
    words[index] = bxor(words[index - 4], word)
  end
  return words
end

local function encrypt_block(keys, a, b, c, d)
  a, b, c, d = bxor(a, keys[1]), bxor(b, keys[2]), bxor(c, keys[3]), bxor(d, keys[4])
  for base = 4, 40, 4 do
    local transform = base < 40 and mix_column or substitute_column
    a, b, c, d = bxor(transform(a, b, c, d), keys[base + 1]),
                 bxor(transform(b, c, d, a), keys[base + 2]),
                 bxor(transform(c, d, a, b), keys[base + 3]),
                 bxor(transform(d, a, b, c), keys[base + 4])
  end
  return {a, b, c, d}
end

-- GCM (NIST SP 800-38D). `multiples[n]` is the hash key times x^(n - 1).
local function create_cipher(key)
  local keys, multiples = expand_key(key), {}
  local a, b, c, d = table.unpack(encrypt_block(keys, 0, 0, 0, 0))
  for index = 1, 128 do
    multiples[index] = {a, b, c, d}
    a, b, c, d = bxor(rshift(a, 1), lshift(band(d, 1) * 0xe1, 24)), bor(rshift(b, 1), lshift(a, 31)),
                 bor(rshift(c, 1), lshift(b, 31)), bor(rshift(d, 1), lshift(c, 31))
  end
  return {keys = keys, multiples = multiples}
end

local function compute_ghash(multiples, text)
  local words, hash = read_words(text), {0, 0, 0, 0}
  for base = 0, #words - 1, 4 do
    local a, b, c, d = 0, 0, 0, 0
    for column = 1, 4 do
      local word = bxor(hash[column], words[base + column])
      for index = column * 32 - 31, column * 32 do
        if word < 0 then
          local term = multiples[index]
          a, b, c, d = bxor(a, term[1]), bxor(b, term[2]), bxor(c, term[3]), bxor(d, term[4])
        end
        word = lshift(word, 1)
      end
    end
    hash = {a, b, c, d}
  end
  return write_words(hash)
end

local function pad_block(text)
  return text .. ("\0"):rep(-#text % 16)
end

-- Returns the plaintext, or nil unless `tag` is authentic.
local function decrypt_gcm(cipher, nonce, header, body, tag)
  local a, b, c = table.unpack(read_words(nonce))
  local hash = compute_ghash(cipher.multiples, pad_block(header) .. pad_block(body)
                             .. write_words({0, #header * 8, 0, #body * 8}))
  if xor_strings(hash, write_words(encrypt_block(cipher.keys, a, b, c, 1))) ~= tag then
    return nil
  end
  local stream = {}
  for index = 1, math.ceil(#body / 16) do
    stream[index] = write_words(encrypt_block(cipher.keys, a, b, c, index + 1))
  end
  return xor_strings(body, table.concat(stream))
end

return {
  compute_hmac = compute_hmac,
  create_cipher = create_cipher,
  decrypt_gcm = decrypt_gcm,
  xor_strings = xor_strings,
}
