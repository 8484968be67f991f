tables: [card]
# A letter has a card for each sender.
records: {card: number}
