full_name: Leipzig Publishers' Collection
tables: [item, agent, item_agent]
links: {item: "https://leipzig.example.org/letters/{id}"}
