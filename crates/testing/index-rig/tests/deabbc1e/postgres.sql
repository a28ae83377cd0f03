SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'SQL_ASCII';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE FUNCTION public.merge_hook() RETURNS trigger
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public'
    AS $$ BEGIN
    IF (new.due IS NOT NULL OR new.free > 0) AND EXISTS (SELECT 1 FROM hooks WHERE id = new.id) THEN
        INSERT INTO earlier_starts SELECT id, new.since FROM hooks WHERE id = new.id AND since > new.since;
        RETURN NULL;
    END IF;
    RETURN new;
END $$;
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE public.changes (
    id bytea NOT NULL,
    owner bytea NOT NULL,
    "time" bigint NOT NULL,
    hook bytea,
    requested bigint NOT NULL
);
CREATE TABLE public.coins (
    key bytea NOT NULL
);
CREATE TABLE public.deliveries (
    key bytea NOT NULL,
    hook bytea NOT NULL,
    "time" bigint NOT NULL,
    due bigint NOT NULL,
    attempts bigint NOT NULL,
    event bytea NOT NULL
);
CREATE TABLE public.earlier_starts (
    id bytea NOT NULL,
    since bigint NOT NULL
);
CREATE TABLE public.entries (
    key bytea NOT NULL,
    label bytea,
    "time" bigint NOT NULL,
    totals bytea NOT NULL,
    posting bytea
);
CREATE TABLE public.hooks (
    id bytea NOT NULL,
    owner bytea NOT NULL,
    hook bytea NOT NULL,
    since bigint NOT NULL,
    due bigint,
    free bigint NOT NULL,
    failing bigint NOT NULL,
    trouble bytea
);
CREATE TABLE public.inbox (
    part bigint NOT NULL,
    earliest bigint NOT NULL,
    latest bigint NOT NULL,
    size bigint NOT NULL,
    postings bytea NOT NULL
);
ALTER TABLE ONLY public.inbox ALTER COLUMN postings SET STORAGE EXTERNAL;
CREATE VIEW public.keyed_entries AS
 SELECT entries.key,
    entries.label,
    entries."time",
    entries.totals,
    entries.posting
   FROM public.entries;
CREATE TABLE public.partitions (
    number bigint NOT NULL,
    settled bigint NOT NULL
);
CREATE TABLE public.queues (
    id bytea NOT NULL,
    owner bytea NOT NULL,
    first_failure bigint NOT NULL,
    last_failure bigint NOT NULL,
    rival_secrets bytea
);
CREATE TABLE public.readers (
    number bigint NOT NULL,
    place bytea NOT NULL,
    complete bigint NOT NULL
);
CREATE TABLE public.refills (
    id bytea NOT NULL,
    owner bytea NOT NULL,
    "time" bigint NOT NULL,
    prefix bigint NOT NULL,
    last_time bigint NOT NULL
);
CREATE TABLE public.revisions (
    owner bytea NOT NULL,
    revision bigint NOT NULL,
    unordered_removals bigint NOT NULL
);
CREATE TABLE public.state (
    format bigint NOT NULL,
    ledger bytea NOT NULL,
    number bigint NOT NULL,
    databases bigint NOT NULL,
    partitions bigint NOT NULL,
    readers bigint NOT NULL,
    epoch bigint NOT NULL,
    cut bigint NOT NULL,
    start bigint NOT NULL
);
CREATE TABLE public.unbacked (
    key bytea NOT NULL
);
COPY public.changes (id, owner, "time", hook, requested) FROM stdin;
\\x8280bb34d9279fa0a6148387a807ed65	\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c	1799551943127742	\N	1
\\x4e7cb69d9a2a12efeefdf08b88bddf31	\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c	1799551943209572	\\x4e7cb69d9a2a12efeefdf08b88bddf318a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c1a000000687474703a2f2f3132372e302e302e313a393030302f6b65707420000000050505050505050505050505050505050505050505050505050505050505050500	1
\.
COPY public.coins (key) FROM stdin;
\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c020000000000000001c0c846ea5b6479c97211a8d1dabc9420f22a6d2c0fda407dd46c8f696b42fe1f0000
\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c020000000000000014c614278271096c8ad57a0927e7b1329ca0a64133a36b5dccad72fc106b42fe1f0000
\.
COPY public.deliveries (key, hook, "time", due, attempts, event) FROM stdin;
\\x4e7cb69d9a2a12efeefdf08b88bddf31000664aed658485fc6142782	\\x4e7cb69d9a2a12efeefdf08b88bddf31	1799551943460959	1799551949699003	3	\\x008a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5cc614278271096c8ad57a0927e7b1329ca0a64133a36b5dccad72fc106b42fe1f5f4858d6ae640600010000000000000000010000000000140000000000000000000000
\.
COPY public.earlier_starts (id, since) FROM stdin;
\.
COPY public.entries (key, label, "time", totals, posting) FROM stdin;
\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c01000664aed653b8a1c0c846ea	\N	1799551943162017	\\x0100000000000000000000000000000001000000000000000100000000000000000000000000000000000000000000000000000000000000	\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5cc0c846ea5b6479c97211a8d1dabc9420f22a6d2c0fda407dd46c8f696b42fe1fa1b853d6ae640600010000000000000000010000000000010000000000000000000000
\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c01000664aed658485fc6142782	\N	1799551943460959	\\x1500000000000000000000000000000002000000000000001500000000000000000000000000000000000000000000000000000000000000	\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5cc614278271096c8ad57a0927e7b1329ca0a64133a36b5dccad72fc106b42fe1f5f4858d6ae640600010000000000000000010000000000140000000000000000000000
\.
COPY public.hooks (id, owner, hook, since, due, free, failing, trouble) FROM stdin;
\\x4e7cb69d9a2a12efeefdf08b88bddf31	\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c	\\x4e7cb69d9a2a12efeefdf08b88bddf318a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c1a000000687474703a2f2f3132372e302e302e313a393030302f6b65707420000000050505050505050505050505050505050505050505050505050505050505050500	1799551939856472	1799551949699003	1799551946766269	1	\\x74686520726563656976657220616e73776572656420353033205365727669636520556e617661696c61626c65
\.
COPY public.inbox (part, earliest, latest, size, postings) FROM stdin;
\.
COPY public.partitions (number, settled) FROM stdin;
4	1799551946657856
1	1799551946657856
7	1799551946657856
0	1799551946657856
2	1799551946657856
5	1799551946657856
3	1799551946657856
6	1799551946657856
\.
COPY public.queues (id, owner, first_failure, last_failure, rival_secrets) FROM stdin;
\\x4e7cb69d9a2a12efeefdf08b88bddf31	\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c	1799551943818049	1799551946266269	\\x01000000200000000404040404040404040404040404040404040404040404040404040404040404
\.
COPY public.readers (number, place, complete) FROM stdin;
0	\\x0a106b42fbc1ae2f6c9550be14ae62187dec120515ffffffff2210120515ffff541528c0a0a4b4ed9599032215120a0d0000551515ffffa92a28c0a0a4b4ed9599032215120a0d0000aa2a15ffffff3f28c0a0a4b4ed9599032215120a0d0000004015ffff545528c0a0a4b4ed9599032215120a0d0000555515ffffa96a2896bca4b4ed9599032215120a0d0000aa6a15ffffff7f2896bca4b4ed9599032215120a0d0000008015ffff54952896bca4b4ed9599032215120a0d0000559515ffffa9aa2896bca4b4ed9599032215120a0d0000aaaa15ffffffbf28eabba4b4ed9599032219120a0d000000c015ffff54d51802200228eabba4b4ed9599032215120a0d000055d515ffffa9ea28eabba4b4ed9599032215120a0d0000aaea15ffffffff28eabba4b4ed959903	1799551946657856
\.
COPY public.refills (id, owner, "time", prefix, last_time) FROM stdin;
\.
COPY public.revisions (owner, revision, unordered_removals) FROM stdin;
\\x8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c	4	1
\.
COPY public.state (format, ledger, number, databases, partitions, readers, epoch, cut, start) FROM stdin;
2	\\x6b42fbc1ae2f6c9550be14ae62187dec	0	1	8	1	0	0	0
\.
COPY public.unbacked (key) FROM stdin;
\.
ALTER TABLE ONLY public.changes
    ADD CONSTRAINT changes_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.coins
    ADD CONSTRAINT coins_pkey PRIMARY KEY (key);
ALTER TABLE ONLY public.deliveries
    ADD CONSTRAINT deliveries_pkey PRIMARY KEY (key);
ALTER TABLE ONLY public.entries
    ADD CONSTRAINT entries_pkey PRIMARY KEY (key);
ALTER TABLE ONLY public.hooks
    ADD CONSTRAINT hooks_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.partitions
    ADD CONSTRAINT partitions_pkey PRIMARY KEY (number);
ALTER TABLE ONLY public.queues
    ADD CONSTRAINT queues_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.readers
    ADD CONSTRAINT readers_pkey PRIMARY KEY (number);
ALTER TABLE ONLY public.refills
    ADD CONSTRAINT refills_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.revisions
    ADD CONSTRAINT revisions_pkey PRIMARY KEY (owner);
ALTER TABLE ONLY public.unbacked
    ADD CONSTRAINT unbacked_pkey PRIMARY KEY (key);
CREATE INDEX changes_by_owner ON public.changes USING btree (owner);
CREATE INDEX deliveries_by_due ON public.deliveries USING btree (hook, due);
CREATE INDEX entries_by_label ON public.entries USING btree (label) WHERE (label IS NOT NULL);
CREATE INDEX entries_by_time ON public.entries USING brin ("time");
CREATE INDEX hooks_by_due ON public.hooks USING btree (failing, due) WHERE (due IS NOT NULL);
CREATE INDEX hooks_by_owner ON public.hooks USING btree (owner);
CREATE INDEX inbox_by_time ON public.inbox USING btree (part, earliest);
CREATE INDEX queues_by_owner ON public.queues USING btree (owner);
CREATE TRIGGER merge_hook BEFORE INSERT ON public.hooks FOR EACH ROW EXECUTE FUNCTION public.merge_hook();
