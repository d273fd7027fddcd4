-- The server needs max_prepared_transactions above zero.
CREATE TABLE seats (
    name    text PRIMARY KEY,
    price   bigint NOT NULL CHECK (price > 0),
    payment text UNIQUE -- the payment that bought it
);
