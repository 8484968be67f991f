tables: [archive, series, unit, creator, addressee]
records: {creator: unit_id, addressee: unit_id}
