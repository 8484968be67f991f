-- The source has one row for each writer of a letter, so rows with one inventory number are one record.
SET KEYS BY VALUE;

-- ONLY keeps the literal off any rows that later pass through the collector from other members.
INSERT INTO register.brief (signatur, datum, archiv)
SELECT a.inventory_number, a.dated, 'Example member collector' FROM ONLY collector.autograph a;

INSERT INTO register.beteiligte (signatur, ist_absender, name, gnd_uri)
SELECT a.inventory_number, TRUE, a.writer, 'http://d-nb.info/gnd/' || a.writer_gnd FROM collector.autograph a;
