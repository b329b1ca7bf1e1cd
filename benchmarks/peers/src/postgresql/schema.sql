-- The clearing rules in PostgreSQL.
--
-- Kinds: 0 post, 1 edit, 2 fill, 3 cancel, 4 proposal. Statuses: 0 open, 1 filled, 2 cancelled.
-- Result codes: 0 committed, 1 stale or closed, 2 id conflict, 3 invalid, 4 retry with apply_request.
-- A revision is drawn while the request holds its row locks, so revision order is a serial order.

CREATE TABLE offers (
    offer_id int8 PRIMARY KEY, version int8, filled_quantity int8, quantity int8, member_id int8,
    limit_give int8, limit_receive int8, give_good int4, want_good int4, status int2
) WITH (fillfactor = 80);
CREATE TABLE requests (request_id uuid PRIMARY KEY, body_hash int8, change bytea);
-- One row per call. Every drawn revision has an entry, so a reader can restore their order.
CREATE TABLE changes (change_id bigserial PRIMARY KEY, entries bytea[] STORAGE EXTERNAL)
    WITH (toast_tuple_target = 8160);
CREATE SEQUENCE revisions;

CREATE FUNCTION encode_offer(offer offers) RETURNS bytea LANGUAGE sql IMMUTABLE RETURN
    int8send(offer.version) || int8send(offer.offer_id) || int2send(offer.status)
    || int8send(offer.filled_quantity) || int8send(offer.quantity) || int8send(offer.member_id)
    || int4send(offer.give_good) || int4send(offer.want_good)
    || int8send(offer.limit_give) || int8send(offer.limit_receive);

-- Applies one request. Only a request that passes the check without locks waits for any.
CREATE FUNCTION apply_request(
    id uuid, hash int8, kind int2, member int8, given_good int4, received_good int4, given_limit int8,
    received_limit int8, offer_ids int8[], versions int8[], quantities int8[], OUT code int2, OUT result bytea
) LANGUAGE plpgsql AS $$
DECLARE
    leg_count int4 := cardinality(offer_ids);
    legs offers[];
    offer offers;
    members int8[];
    previous int4;
    revision int8;
BEGIN
    SELECT CASE WHEN body_hash = hash THEN 0 WHEN body_hash <> hash THEN 2 WHEN kind = 4 AND EXISTS (
               SELECT FROM generate_series(1, leg_count) leg
               WHERE versions[leg] IS DISTINCT FROM (SELECT version FROM offers WHERE offer_id = offer_ids[leg])
           ) THEN 1 END, change
    INTO code, result FROM (SELECT) one_row LEFT JOIN requests ON request_id = id;
    IF code IS NOT NULL THEN RETURN; END IF;

    IF kind = 0 THEN
        legs[1] := ROW(offer_ids[1], 0, 0, quantities[1], member, given_limit, received_limit, given_good,
                       received_good, 0)::offers;
    ELSE
        FOR offer IN SELECT * FROM offers WHERE offer_id = ANY (offer_ids) ORDER BY offer_id FOR NO KEY UPDATE
        LOOP
            legs[array_position(offer_ids, offer.offer_id)] := offer;
        END LOOP;
    END IF;
    FOR leg IN 1..leg_count LOOP
        offer := legs[leg];
        previous := (leg + leg_count - 2) % leg_count + 1;
        code := CASE
            WHEN offer.offer_id IS NULL OR (kind < 4 AND offer.member_id <> member) THEN 3
            WHEN (kind <> 3 AND offer.status <> 0) OR (kind = 4 AND offer.version <> versions[leg]) THEN 1
            WHEN kind IN (2, 4) AND offer.filled_quantity + quantities[leg] > offer.quantity THEN 3
            WHEN kind = 4 AND (offer.want_good <> legs[previous].give_good OR offer.member_id = ANY (members)
                OR quantities[previous] * offer.limit_give < quantities[leg] * offer.limit_receive) THEN 3
        END;
        IF code IS NOT NULL THEN
            -- Only row locks were written. The request's own duplicate may have committed meanwhile.
            SET LOCAL synchronous_commit = off;
            SELECT CASE WHEN body_hash = hash THEN 0 ELSE code END, change INTO code, result
            FROM (SELECT) one_row LEFT JOIN requests ON request_id = id;
            RETURN;
        END IF;
        members := members || offer.member_id;
    END LOOP;

    revision := nextval('revisions');
    result := int8send(revision);
    FOR leg IN 1..leg_count LOOP
        offer := legs[leg];
        IF offer.status = 0 THEN
            offer.version := revision;
            IF kind = 1 THEN
                offer.want_good := received_good;
                offer.limit_give := given_limit;
                offer.limit_receive := received_limit;
            ELSIF kind IN (2, 4) THEN
                offer.filled_quantity := offer.filled_quantity + quantities[leg];
            END IF;
            offer.status := CASE WHEN kind = 3 THEN 2 ELSE (offer.filled_quantity = offer.quantity)::int4 END;
            legs[leg] := offer;
        END IF;
        result := result || encode_offer(offer);
    END LOOP;
    INSERT INTO requests VALUES (id, hash, result) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        INSERT INTO changes (entries) VALUES (ARRAY[int8send(revision)]);
        SELECT CASE WHEN body_hash = hash THEN 0 ELSE 2 END, change INTO code, result
        FROM requests WHERE request_id = id;
        RETURN;
    END IF;
    INSERT INTO offers SELECT * FROM unnest(legs) ON CONFLICT (offer_id) DO UPDATE SET
        version = excluded.version, filled_quantity = excluded.filled_quantity, status = excluded.status,
        want_good = excluded.want_good, limit_give = excluded.limit_give, limit_receive = excluded.limit_receive;
    INSERT INTO changes (entries) VALUES (ARRAY[result]);
    code := 0;
END $$;

-- Applies a batch in one set-based statement that never waits for a row lock. Request `item` has the legs
-- `first_legs[item]` to `first_legs[item + 1] - 1`; a trader's write has one.
CREATE FUNCTION apply_batch(
    ids uuid[], hashes int8[], kinds int2[], members int8[], given_goods int4[], received_goods int4[],
    given_limits int8[], received_limits int8[], offer_ids int8[], versions int8[], quantities int8[],
    first_legs int4[], OUT codes int2[], OUT results bytea[]
) LANGUAGE plpgsql AS $$
BEGIN
    WITH checked AS MATERIALIZED (
        SELECT item, change,
               CASE WHEN body_hash = hashes[item] THEN 0 WHEN body_hash <> hashes[item] THEN 2
                    WHEN kinds[item] = 4 AND EXISTS (
                        SELECT FROM generate_series(first_legs[item], first_legs[item + 1] - 1) leg
                        WHERE versions[leg] IS DISTINCT FROM
                            (SELECT version FROM offers WHERE offer_id = offer_ids[leg])
                    ) THEN 1 END AS code
        FROM generate_series(1, cardinality(ids)) item
        LEFT JOIN LATERAL (SELECT * FROM requests WHERE request_id = ids[item] OFFSET 0) original ON true
    ), locked AS MATERIALIZED (
        SELECT item, leg, offer.*, item = min(item) OVER (PARTITION BY offer_ids[leg]) AS is_first
        FROM checked CROSS JOIN generate_series(first_legs[item], first_legs[item + 1] - 1) leg
        LEFT JOIN LATERAL
            (SELECT * FROM offers WHERE offer_id = offer_ids[leg] FOR NO KEY UPDATE SKIP LOCKED) offer ON true
        WHERE code IS NULL AND kinds[item] <> 0
    ), validated AS MATERIALIZED (
        SELECT item, CASE
            WHEN bool_or(offer_id IS NULL OR NOT is_first OR (kinds[item] = 4 AND version <> versions[leg])
                OR (kinds[item] = 2 AND filled_quantity + quantities[leg] > quantity)) THEN 4
            -- A change after this statement's snapshot may come from the request's own duplicate.
            WHEN bool_or(kinds[item] <> 3 AND status <> 0 AND version <>
                (SELECT version FROM offers WHERE offer_id = legs.offer_id)) THEN 4
            WHEN bool_or(kinds[item] <> 3 AND status <> 0) THEN 1
            WHEN bool_or(kinds[item] < 4 AND member_id <> members[item]) THEN 3
            WHEN kinds[item] = 4 AND (count(DISTINCT member_id) < count(*) OR bool_or(
                filled_quantity + quantities[leg] > quantity OR want_good <> received_good
                OR quantities[previous_leg] * limit_give < quantities[leg] * limit_receive)) THEN 3
        END AS code
        FROM (
            SELECT *, coalesce(lag(give_good) OVER ring, last_value(give_good) OVER ring) AS received_good,
                   coalesce(lag(leg) OVER ring, last_value(leg) OVER ring) AS previous_leg
            FROM locked WINDOW ring AS
                (PARTITION BY item ORDER BY leg ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
        ) legs GROUP BY item
        UNION ALL SELECT item, NULL FROM checked WHERE code IS NULL AND kinds[item] = 0
    ), winners AS MATERIALIZED (
        SELECT item, kinds[item] AS kind, nextval('revisions') AS revision FROM validated WHERE code IS NULL
    ), changed AS MATERIALIZED (
        SELECT item, leg, revision, ROW(
            offer_id, CASE WHEN status = 0 THEN revision ELSE version END,
            filled_quantity + quantities[leg], quantity, member_id,
            CASE WHEN kind = 1 THEN given_limits[item] ELSE limit_give END,
            CASE WHEN kind = 1 THEN received_limits[item] ELSE limit_receive END,
            give_good, CASE WHEN kind = 1 THEN received_goods[item] ELSE want_good END,
            CASE WHEN status <> 0 THEN status WHEN kind = 3 THEN 2
                 ELSE (filled_quantity + quantities[leg] = quantity)::int4 END
        )::offers AS offer FROM winners JOIN locked USING (item)
        UNION ALL SELECT item, 0, revision, ROW(
            offer_ids[first_legs[item]], revision, 0, quantities[first_legs[item]], members[item],
            given_limits[item], received_limits[item], given_goods[item], received_goods[item], 0
        )::offers FROM winners WHERE kind = 0
    ), encoded AS MATERIALIZED (
        SELECT item, revision, int8send(revision) || string_agg(encode_offer(offer), '' ORDER BY leg) AS change
        FROM changed GROUP BY item, revision
    ), inserted AS (
        -- Concurrent duplicates wait for each other here, in id order, so they cannot deadlock.
        INSERT INTO requests SELECT ids[item], hashes[item], change FROM encoded ORDER BY 1
        ON CONFLICT DO NOTHING RETURNING change
    ), committed AS MATERIALIZED (
        SELECT item, revision, inserted.change FROM encoded LEFT JOIN inserted USING (change)
    ), stored AS MATERIALIZED (
        SELECT leg, (offer).* FROM changed WHERE (offer).version = revision
        AND item <> ALL (ARRAY(SELECT item FROM committed WHERE change IS NULL))
    ), posted AS (
        INSERT INTO offers SELECT offer_id, version, filled_quantity, quantity, member_id, limit_give,
            limit_receive, give_good, want_good, status FROM stored WHERE leg = 0
    ), updated AS (
        -- A condition that cannot be hashed or merged leaves one index lookup per row as the only join plan.
        UPDATE offers SET
            version = stored.version, filled_quantity = stored.filled_quantity, status = stored.status,
            want_good = stored.want_good, limit_give = stored.limit_give, limit_receive = stored.limit_receive
        FROM stored WHERE leg > 0 AND offers.offer_id = ANY (ARRAY[stored.offer_id])
    ), recorded AS (
        INSERT INTO changes (entries)
        SELECT array_agg(coalesce(change, int8send(revision))) FROM committed HAVING count(*) > 0
    )
    SELECT array_agg(code), array_agg(change) INTO codes, results FROM (
        SELECT item, code, change FROM checked WHERE code IS NOT NULL
        UNION ALL SELECT item, code, NULL FROM validated WHERE code IS NOT NULL
        UNION ALL SELECT item, CASE WHEN change IS NULL THEN 4 ELSE 0 END, change FROM committed
        ORDER BY item
    ) verdicts;
END $$;
