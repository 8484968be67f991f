"""The names and words of each language region. Each list starts with its most frequent entry."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Region:
    """A language region. Rare surnames, towns and words are composed of its stems and endings."""

    language_codes: tuple[str, str, str]  # ISO 639-1, ISO 639-2 and the language's own name
    member_share: float
    authority_share: float  # the share of its members that record authority ids
    given_names: str
    stems: str
    surname_endings: str
    towns: str
    words: str
    kind_names: str  # one for each of KINDS
    field_names: str  # one for each of FIELDS
    prepositions: str  # "from" and "to" in a letter's title


KINDS = ("letter", "manuscript", "file", "photograph", "print", "postcard", "diary", "map", "fonds")
FIELDS = tuple("title shelfmark date kind language town note holder collection subject creator addressee".split())
PERSON_FIELDS = ("creator", "addressee")

REGIONS = (
    Region(
        ("de", "ger", "deutsch"),
        0.40,
        0.85,
        "Johann Friedrich Karl Maria Wilhelm Anna Heinrich Georg Elisabeth Ludwig Sophie Otto Therese Jürgen Luise",
        "Schön Berg Hof Stein Wald Müll Rosen Linden Eich Brand Weiß Grün Falken Hart Neu Alten Roth Wolf Sand Kirch",
        "er mann berg bach feld hausen dorf ner meyer hardt inger städt",
        "Berlin Wien München Leipzig Weimar Zürich Hamburg Göttingen Dresden Jena Köln Basel",
        "Reise Stadt Kirche Krieg Schule Familie Bericht Rechnung Theater Gedicht Verlag Universität Bau Musik Handel "
        "Nachlass Gesuch Vertrag Krankheit Hochzeit Bibliothek Eisenbahn Revolution Garten Mühle Zunft Cholera",
        "Brief Manuskript Akte Fotografie Druck Postkarte Tagebuch Karte Bestand",
        "titel signatur datierung gattung sprache ort inhalt besitzer bestand schlagwort verfasser empfaenger",
        "von an",
    ),
    Region(
        ("fr", "fre", "français"),
        0.17,
        0.55,
        "Jean Marie Pierre Louis François Jeanne Charles Henri Marguerite Étienne Émilie Jacques Hélène",
        "Beau Mont Char Font Ville Roche Bel Mar Cour Dur Lav Ber Gir Cham Fauch Thé",
        "et ard eau ier in ot and mont court ière",
        "Paris Lyon Genève Bruxelles Strasbourg Bordeaux Marseille Liège Rouen Nîmes",
        "voyage ville église guerre école famille rapport compte théâtre poème commerce musique mariage procès "
        "révolution académie jardin hôpital",
        "Lettre Manuscrit Dossier Photographie Imprimé Carte-postale Journal Plan Fonds",
        "titre cote datation nature langue lieu analyse depot fonds sujet auteur destinataire",
        "de à",
    ),
    Region(
        ("it", "ita", "italiano"),
        0.13,
        0.45,
        "Giovanni Giuseppe Maria Antonio Francesco Luigi Caterina Carlo Niccolò Teresa Pietro Lucia",
        "Ross Bell Mont Ferr Cast Bianc Mar Colomb Grass Pell Vall Sant Mor Torr",
        "i ini etti elli one ucci ari esi otti ano",
        "Roma Firenze Milano Venezia Napoli Torino Bologna Padova Forlì",
        "viaggio città chiesa guerra scuola famiglia relazione conto teatro poesia commercio musica causa accademia",
        "Lettera Manoscritto Fascicolo Fotografia Stampa Cartolina Diario Mappa Fondo",
        "titolo segnatura datazione tipologia lingua luogo regesto istituto fondo soggetto mittente destinatario",
        "di a",
    ),
    Region(
        ("nl", "dut", "Nederlands"),
        0.11,
        0.55,
        "Jan Willem Maria Pieter Cornelis Johanna Hendrik Anna Jacob Geertruida Dirk",
        "Veld Berg Dijk Hoog Molen Broek Huy Wester Ooster Zand Brink Hout Kamp",
        "man stra huis ink ema kamp hoven sen horst",
        "Amsterdam Leiden Antwerpen Utrecht Gent Haarlem Rotterdam Groningen",
        "reis stad kerk oorlog school familie verslag rekening gedicht handel muziek polder compagnie huwelijk",
        "Brief Handschrift Dossier Foto Druk Briefkaart Dagboek Kaart Archief",
        "titel signatuur datering soort taal plaats inhoud instelling archief trefwoord afzender ontvanger",
        "van aan",
    ),
    Region(
        ("en", "eng", "English"),
        0.11,
        0.45,
        "John William Mary Thomas Elizabeth James George Charles Jane Robert Margaret Henry",
        "Ash Black Wood Hart Whit Brad Stan Fair Thorn Mill Kings Hal Nor Pem",
        "ton ley son field worth wood by ford well",
        "London Oxford Edinburgh Cambridge Dublin Manchester Bristol York",
        "journey estate church war school family report account theatre poem trade music railway marriage society",
        "Letter Manuscript File Photograph Print Postcard Diary Map Papers",
        "title ref_no dated item_type lang place description repository papers keyword author recipient",
        "from to",
    ),
    Region(
        ("pl", "pol", "polski"),
        0.08,
        0.35,
        "Jan Stanisław Maria Józef Anna Władysław Zofia Kazimierz Michał Jadwiga",
        "Kowal Wiśni Dąbr Lewand Ziel Wójc Kamin Potoc Grab Jabł Krasz Sień",
        "ski owski ak ewicz czyk iński ecki owicz",
        "Warszawa Kraków Poznań Wrocław Gdańsk Łódź Toruń",
        "podróż miasto kościół wojna szkoła rodzina raport rachunek teatr wiersz handel muzyka majątek powstanie",
        "List Rękopis Akta Fotografia Druk Pocztówka Dziennik Mapa Zespół",
        "tytul sygnatura datacja rodzaj jezyk miejsce opis instytucja zespol haslo nadawca adresat",
        "od do",
    ),
)
