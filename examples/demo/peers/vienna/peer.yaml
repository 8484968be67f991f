full_name: Vienna Music Autographs
tables: [autograph]
