<?xml version="1.0" encoding="UTF-8"?>
<!-- An invented edition in CMIF. -->
<TEI xmlns="http://www.tei-c.org/ns/1.0">
  <teiHeader>
    <fileDesc>
      <titleStmt><title>Letters of astronomers</title></titleStmt>
      <publicationStmt><publisher>Example Academy</publisher></publicationStmt>
      <sourceDesc><bibl type="online" xml:id="astronomers">Letters of astronomers, volume 1</bibl></sourceDesc>
    </fileDesc>
    <profileDesc>
      <correspDesc source="#astronomers" key="1" ref="https://edition.example.org/letters/1">
        <correspAction type="sent">
          <persName ref="http://d-nb.info/gnd/104234644">Carl Friedrich Gauss</persName>
          <placeName>Braunschweig</placeName>
          <date when="1802-01-18"/>
        </correspAction>
        <correspAction type="received"><persName>Wilhelm Olbers</persName></correspAction>
      </correspDesc>
      <correspDesc source="#astronomers" key="2">
        <correspAction type="sent">
          <persName>Wilhelm Olbers</persName>
          <date notBefore="1802-03" notAfter="1802-04"/>
        </correspAction>
        <correspAction type="received"><persName>Franz Xaver von Zach</persName></correspAction>
      </correspDesc>
    </profileDesc>
  </teiHeader>
  <text><body><p/></body></text>
</TEI>
