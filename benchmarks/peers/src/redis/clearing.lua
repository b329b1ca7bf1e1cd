#!lua name=clearing
-- The clearing rules in Redis, for any number of requests per call.
--
-- Lua interns every argument and every value that it reads, which costs more than the rules. So the requests
-- are one string, and one MGET reads only each request's id and one of its offers. For a proposal that is the
-- offer most likely to be stale, and the others are read only if it is not.
--
-- A request is: kind (1 byte), offer count (1), length (2), id key (16), offer key (8), the version that a
-- proposal names for that offer (8), body hash (8) and payload. The reply has two strings: one result code
-- (1 byte) for each request, and each change after its offer count (1 byte).
-- Numbers are doubles, exact below 2^53.

local POST, EDIT, FILL, CANCEL, PROPOSE = 0, 1, 2, 3, 4
local OPEN, FILLED, CANCELLED = 0, 1, 2
local COMMITTED, STALE, ID_CONFLICT, INVALID = 0, 1, 2, 3
-- Offsets in a request, and the length of a leg: offer key, version and quantity.
local NAMED_VERSION, BODY_HASH, PAYLOAD, LEG_LENGTH = 28, 36, 44, 24
-- Offsets in an offer record. The version and the offer id precede the status.
local STATUS, QUANTITY, WANT = 17, 27, 47
-- The libraries are not available while the function is loaded.
local decode, encode, substring

local function fill_offer(offer, version, fill_quantity)
  local offer_id, filled, quantity = decode('>c8xxi8i8', offer, 9)
  filled = filled + fill_quantity
  return encode('>c8c8i2i8c0', version, offer_id, filled == quantity and FILLED or OPEN, filled,
    substring(offer, QUANTITY))
end

-- Returns the offers of a cleared loop, or nil and a rejection code. The legs start at `position`.
local function clear_loop(requests, position, leg_count, written, version)
  local keys, versions, quantities = {}, {}, {}
  for leg = 1, leg_count do
    keys[leg], versions[leg], quantities[leg] = decode('>c8i8i8', requests, position + (leg - 1) * LEG_LENGTH)
  end
  local offers = redis.call('MGET', unpack(keys))
  for leg = 1, leg_count do
    offers[leg] = written[keys[leg]] or offers[leg]
    if not offers[leg] or decode('>i8', offers[leg]) ~= versions[leg] then return nil, STALE end
  end
  local members, received_good, received = {}, decode('>i4', offers[leg_count], WANT - 4), quantities[leg_count]
  for leg = 1, leg_count do
    local status, filled, quantity, member, give_good, want_good, limit_give, limit_receive =
      decode('>i2i8i8i8i4i4i8i8', offers[leg], STATUS)
    local given = quantities[leg]
    if status ~= OPEN or members[member] or filled + given > quantity or want_good ~= received_good
      or received * limit_give < given * limit_receive then
      return nil, INVALID
    end
    members[member], received_good, received = true, give_good, given
    offers[leg] = fill_offer(offers[leg], version, given)
  end
  return offers
end

-- Returns the offer after a trader's write, or nil and a rejection code. The payload starts at `position`.
local function apply_trader_write(kind, requests, position, offer, version)
  if kind == POST then return version .. decode('c58', requests, position + 8) end
  if not offer then return nil, INVALID end
  local status, filled, quantity, member = decode('>i2i8i8i8', offer, STATUS)
  if member ~= decode('>i8', requests, position) then return nil, INVALID end
  if status ~= OPEN then return kind == CANCEL and offer or nil, STALE end
  if kind == EDIT then return version .. substring(offer, 9, WANT - 1) .. decode('c20', requests, position + 8) end
  if kind == FILL then
    local fill_quantity = decode('>i8', requests, position + 8)
    return filled + fill_quantity <= quantity and fill_offer(offer, version, fill_quantity) or nil, INVALID
  end
  return encode('>c8c8i2c0', version, substring(offer, 9, 16), CANCELLED, substring(offer, STATUS + 2))
end

local function apply_requests(_, arguments)
  decode, encode, substring = struct.unpack, struct.pack, string.sub
  local requests, encode_bytes = arguments[1], string.char
  local keys, request_count, position = {'revision', false, false}, 0, 1
  while position < #requests do
    local length, id_key, offer_key = decode('>xxHc16c8', requests, position)
    request_count, position = request_count + 1, position + length
    keys[2 * request_count] = id_key
    keys[2 * request_count + 1] = offer_key
  end
  local values = redis.call('MGET', unpack(keys))
  local revision = values[1] and decode('>i8', values[1]) or 0
  local version = encode('>i8', revision + 1)
  local codes, results, changes, written, writes, write_count = {}, {}, {}, {}, {}, 0
  local function write_value(key, value)
    written[key], writes[write_count + 1] = value, key
    write_count = write_count + 2
    writes[write_count] = value
  end
  position = 1
  for index = 1, request_count do
    local kind, offer_count, length = decode('>BBH', requests, position)
    local id_key, offer_key = keys[2 * index], keys[2 * index + 1]
    local original, offer = written[id_key] or values[2 * index], written[offer_key] or values[2 * index + 1]
    local code, change, offers = STALE, nil, nil
    if original then
      local is_retry = substring(original, 1, 8) == decode('c8', requests, position + BODY_HASH)
      code, results[#results + 1] = is_retry and COMMITTED or ID_CONFLICT, is_retry and substring(original, 9) or nil
    elseif kind ~= PROPOSE then
      offer, code = apply_trader_write(kind, requests, position + PAYLOAD, offer, version)
      if offer then
        write_value(offer_key, offer)
        change = '\1' .. version .. offer
      end
    elseif offer and decode('>i8', offer) == decode('>i8', requests, position + NAMED_VERSION) then
      offers, code = clear_loop(requests, position + PAYLOAD, offer_count, written, version)
      if offers then
        for leg = 1, offer_count do write_value(substring(offers[leg], 9, 16), offers[leg]) end
        change = encode_bytes(offer_count) .. version .. table.concat(offers)
      end
    end
    if change then
      write_value(id_key, decode('c8', requests, position + BODY_HASH) .. change)
      code, results[#results + 1], changes[#changes + 1] = COMMITTED, change, change
      revision = revision + 1
      version = encode('>i8', revision + 1)
    end
    codes[index], position = code, position + length
  end
  local reply = table.concat(results)
  if write_count > 0 then
    redis.call('MSET', 'revision', encode('>i8', revision), unpack(writes))
    redis.call('XADD', 'changes', revision, '', #changes == #results and reply or table.concat(changes))
  end
  return {encode_bytes(unpack(codes)), reply}
end

redis.register_function('apply_requests', apply_requests)
