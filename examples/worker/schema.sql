-- The newest token that has claimed each slot of the pool.
CREATE TABLE fences (
    slot  integer PRIMARY KEY,
    token bigint NOT NULL
);

CREATE TABLE entries (
    number bigserial PRIMARY KEY,
    slot   integer NOT NULL,
    token  bigint NOT NULL,
    line   text NOT NULL
);
