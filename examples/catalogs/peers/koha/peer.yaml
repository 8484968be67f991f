tables: all
records: {items: biblionumber, marc_name: biblionumber, marc_date: biblionumber}
