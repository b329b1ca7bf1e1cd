#!lua name=clearing
-- The clearing rules in Redis: one MGET, one MSET and one XADD for any number of requests.
--
-- keys: 'revision', then for each request its id key and its offer keys (a post's key included).
-- arguments: for each request its kind (1 byte), leg count (1 byte), body hash (8 bytes) and payload.
-- Each result is a rejection code or an encoded change. Numbers are doubles, exact below 2^53.

local POST, EDIT, FILL, CANCEL, PROPOSE = 0, 1, 2, 3, 4
local OPEN, FILLED, CANCELLED = 0, 1, 2
local STALE, ID_CONFLICT, INVALID = 1, 2, 3
local PAYLOAD, LEG_LENGTH = 11, 16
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

-- Returns a rejection code, or nil. The offers are `values[base + 1]` to `values[base + leg_count]`.
local function validate_loop(body, leg_count, keys, values, written, base)
  for leg = 1, leg_count do
    local offer = written[keys[base + leg]] or values[base + leg]
    if not offer or decode('>i8', offer) ~= decode('>i8', body, PAYLOAD + (leg - 1) * LEG_LENGTH) then
      return STALE
    end
    values[base + leg] = offer
  end
  local received_good = decode('>i4', values[base + leg_count], WANT - 4)
  local received = decode('>i8', body, PAYLOAD + leg_count * LEG_LENGTH - 8)
  local members = {}
  for leg = 1, leg_count do
    local status, filled, quantity, member, give_good, want_good, limit_give, limit_receive =
      decode('>i2i8i8i8i4i4i8i8', values[base + leg], STATUS)
    local given = decode('>i8', body, PAYLOAD + leg * LEG_LENGTH - 8)
    if status ~= OPEN or members[member] or filled + given > quantity or want_good ~= received_good
      or received * limit_give < given * limit_receive then
      return INVALID
    end
    members[member], received_good, received = true, give_good, given
  end
end

-- Returns the offer after a trader's write, or nil and a rejection code.
local function apply_trader_write(kind, body, offer, version)
  if kind == POST then return version .. substring(body, PAYLOAD + 8) end
  if not offer then return nil, INVALID end
  local status, filled, quantity, member = decode('>i2i8i8i8', offer, STATUS)
  if member ~= decode('>i8', body, PAYLOAD) then return nil, INVALID end
  if status ~= OPEN then return kind == CANCEL and offer or nil, STALE end
  if kind == EDIT then return version .. substring(offer, 9, WANT - 1) .. substring(body, PAYLOAD + 8) end
  if kind == FILL then
    local fill_quantity = decode('>i8', body, PAYLOAD + 8)
    return filled + fill_quantity <= quantity and fill_offer(offer, version, fill_quantity) or nil, INVALID
  end
  return encode('>c8c8i2c0', version, substring(offer, 9, 16), CANCELLED, substring(offer, STATUS + 2))
end

local function apply_requests(keys, bodies)
  decode, encode, substring = struct.unpack, struct.pack, string.sub
  local values = redis.call('MGET', unpack(keys))
  local revision = values[1] and decode('>i8', values[1]) or 0
  local version = encode('>i8', revision + 1)
  local results, written, writes, write_count, changes, base = {}, {}, {}, 0, {}, 2
  local function write_value(key, value)
    written[key], writes[write_count + 1], writes[write_count + 2] = value, key, value
    write_count = write_count + 2
  end
  for index = 1, #bodies do
    local body = bodies[index]
    local kind, leg_count = decode('BB', body)
    local original = written[keys[base]] or values[base]
    local result, offer, change
    if original then
      result = substring(original, 1, 8) == substring(body, 3, 10) and substring(original, 9) or ID_CONFLICT
    elseif kind ~= PROPOSE then
      offer, result = apply_trader_write(kind, body, written[keys[base + 1]] or values[base + 1], version)
      if offer then
        write_value(keys[base + 1], offer)
        change = version .. offer
      end
    else
      result = validate_loop(body, leg_count, keys, values, written, base)
      if not result then
        for leg = 1, leg_count do
          local given = decode('>i8', body, PAYLOAD + leg * LEG_LENGTH - 8)
          values[base + leg] = fill_offer(values[base + leg], version, given)
          write_value(keys[base + leg], values[base + leg])
        end
        values[base] = version
        change = table.concat(values, '', base, base + leg_count)
      end
    end
    if change then
      write_value(keys[base], substring(body, 3, 10) .. change)
      changes[#changes + 1] = ''
      changes[#changes + 1] = change
      revision = revision + 1
      version = encode('>i8', revision + 1)
    end
    results[index] = change or result
    base = base + 1 + leg_count
  end
  if write_count > 0 then
    redis.call('MSET', keys[1], encode('>i8', revision), unpack(writes))
    redis.call('XADD', 'changes', revision, unpack(changes))
  end
  return results
end

redis.register_function('apply_requests', apply_requests)
