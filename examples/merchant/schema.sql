CREATE TABLE orders (
    name    text PRIMARY KEY,
    payment text UNIQUE NOT NULL, -- its id, which is stored before paying
    takings bigint NOT NULL,      -- the shop's share of the price, in cents
    paid    boolean NOT NULL DEFAULT false,
    period  bigint                -- the one that it was settled in, once it has been reconciled
);
