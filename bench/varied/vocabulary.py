"""Identifier synonyms, code lists and words."""

# Concept -> English, German and French identifiers. Alternatives are separated by spaces.
IDENTIFIERS = {
    "item": ("item document record catalog_entry", "dokument einheit objekt archivalie", "piece notice article"),
    "shelfmark": ("shelfmark call_number reference_code", "signatur inventarnummer", "cote numero_inventaire"),
    "title": ("title caption", "titel betreff", "titre intitule"),
    "date": ("written created dated", "datum datierung laufzeit", "datation date_creation"),
    "place": ("place origin", "ort entstehungsort", "lieu origine"),
    "holder": ("repository institution owner", "archiv einrichtung besitzer", "depot etablissement"),
    "collection": ("collection fonds series", "bestand nachlass", "fonds serie"),
    "language": ("lang language_code", "sprache", "langue"),
    "summary": ("summary abstract scope_note", "regest inhalt", "resume analyse"),
    "extent": ("pages extent", "umfang seiten", "feuillets"),
    "subject": ("keyword topic", "schlagwort thema", "sujet vedette"),
    "kind": ("kind genre item_type", "gattung art", "nature typologie"),
    "person": ("person agent authority", "person normperson", "personne auteur_notice"),
    "party": ("contributor participant name_entry", "beteiligung namenseintrag", "responsabilite mention"),
    "role": ("role relator", "rolle funktion", "fonction qualite"),
    "sender": ("sender author creator", "absender verfasser", "expediteur auteur"),
    "addressee": ("addressee recipient", "empfaenger adressat", "destinataire"),
    "name": ("name heading sort_name", "name ansetzung", "nom_complet forme"),
    "surname": ("surname last_name family_name", "nachname familienname", "nom"),
    "forename": ("forename first_name given_name", "vorname", "prenom"),
    "authority": ("gnd authority_ref", "gnd normnummer", "identifiant gnd"),
    "born": ("born birth_year", "geburtsjahr", "naissance"),
    "label": ("label name", "bezeichnung name", "libelle"),
    "public": ("is_public published", "freigegeben online", "communicable"),
    "modified": ("updated_at modified", "geaendert", "modifie_le"),
    "attribute": ("metadata_value property_value", "feldwert merkmal", "metadonnee"),
}
KINDS = ("letter", "postcard", "manuscript", "photograph", "print")
ROLES = ("sender", "addressee", "mentioned")
LANGUAGES = ("german", "french", "english", "latin")
CODE_LISTS = {
    KINDS: (
        "letter postcard manuscript photograph print",
        "Brief Postkarte Manuskript Foto Druck",
        "B K M F D",
        "lettre carte manuscrit photo imprime",
        "LET PCD MSS PHO PRT",
    ),
    ROLES: ("aut rcp oth", "creator recipient subject", "Verfasser Adressat Erwaehnt", "S E M"),
    LANGUAGES: ("de fr en la", "de fr en la", "ger fre eng lat", "Deutsch Franzoesisch Englisch Latein"),
}
AUTHORITY_PREFIXES = ("", "", "https://d-nb.info/gnd/", "http://d-nb.info/gnd/", "(DE-588)", "gnd:")
AUXILIARY_TABLES = """
accession loan exhibition conservation_report storage_location shelf box donor reading_room_order reproduction_order
digital_object file_version rights_statement licence staff_member department import_batch deaccession insurance_value
condition_check provenance_event bibliography citation watermark seal binding material technique microfilm finding_aid
classification thesaurus_term external_link transcription translation annotation project funding_grant supplier invoice
subscription serial_issue reservation opening_hour event_listing publication workflow_step revision export_profile
barcode_label transport crate valuation appraisal retention_rule access_restriction scan_job colour_target
""".split()
FORENAMES = """
Johann Anna Friedrich Maria Karl Wilhelm Elisabeth Georg Heinrich Sophie Ludwig Charlotte August Caroline Ernst Luise
Otto Therese Hermann Clara Franz Emma Paul Dorothea Theodor Bettina Jakob Amalie Max Käthe Jean Marie Pierre Hélène
François Émile John Mary William Jane Thomas Henry Václav Zofia Giuseppe Søren Adolf Rudolf Ida Martha Gustav Eduard
""".split()
SURNAME_STEMS = """
Alt Baum Berg Blum Brand Brück Dorn Eich Engel Falk Feld Forst Frei Gold Grün Hart Hoch Holz Horn Kirch Klein König Kron
Lang Licht Linden Löwen Mühl Neu Ober Rein Rosen Roth Schön Schwarz Sommer Stein Stern Wald Weiß Winter Wolf Ash Black
Hill Wood Beau Mont Bel Cour Dal Mar Nov Kov Lind Sand Eck Hass Jung Kess Lauter Mess Nord Pfann Rieb Seid Thal Uhl Vog
Zell
""".split()
SURNAME_ENDINGS = """
er mann berg bach feld hardt ner ke ling hof stein dorf meyer huber schmidt inger hausen berger thal rich ert el s sen
ton ley field ford ier eau ard et ini ski ek ström gren auer wald brecht
""".split()
PLACES = """
Berlin Wien Paris Leipzig Weimar München London Dresden Hamburg Jena Göttingen Zürich Rom Prag Köln Bonn Basel Halle
Breslau Königsberg Stuttgart Heidelberg Mainz Kassel Gotha Genf Amsterdam Kopenhagen Straßburg Tübingen Bremen Lübeck
Graz Lyon Florenz Venedig Riga Oxford Brüssel Nürnberg
""".split()
PLACE_ENDINGS = "hausen heim burg dorf stadt bach ingen au rode furt brunn hagen".split()
WORDS = """
Reise Familie Manuskript Verlag Honorar Dank Einladung Krankheit Geburtstag Universität Theater Krieg Bibliothek Druck
Übersetzung Berufung Konzert Ausstellung Nachlass Hochzeit Akademie Vorlesung Gedicht Rezension Empfehlung Besuch
Rechnung Schule Kirche Garten Sammlung Zeitung Revolution Expedition Botanik Oper Porträt Vertrag Stiftung Frieden
journey lecture estate proofs election museum treaty voyage santé édition salon guerre mariage Mineralogie Astronomie
Bergbau Eisenbahn Cholera Zensur Exil
""".split()
WORD_ENDINGS = (
    "plan bericht kosten frage entwurf liste verein gesuch wesen geschichte zeit feier amt preis streit antrag".split()
)
