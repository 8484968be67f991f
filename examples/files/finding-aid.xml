<?xml version="1.0" encoding="UTF-8"?>
<!DOCTYPE ead SYSTEM "ead.dtd">
<!-- An invented finding aid in EAD 2002. -->
<ead>
  <eadheader>
    <eadid url="https://archive.example.org/zach">zach</eadid>
    <filedesc><titlestmt><titleproper>Guide to the Zach papers</titleproper></titlestmt></filedesc>
  </eadheader>
  <archdesc level="fonds">
    <did>
      <unitid>NL 7</unitid>
      <unittitle>Papers of Franz Xaver von Zach</unittitle>
      <unitdate normal="1786/1806">1786 to 1806</unitdate>
      <repository><corpname>Observatory Archive</corpname></repository>
      <origination><persname source="gnd" authfilenumber="118808389">Zach, Franz Xaver von</persname></origination>
    </did>
    <dsc>
      <c id="notebooks" level="series">
        <did><unittitle>Notebooks</unittitle></did>
        <c id="ceres" level="file">
          <did><unitid>NL 7/1</unitid><unittitle>Search for Ceres, with notes by Gauss</unittitle><unitdate>December 1801</unitdate></did>
          <controlaccess><persname source="gnd" authfilenumber="104234644">Gauss, Carl Friedrich</persname></controlaccess>
        </c>
      </c>
      <c id="purchase" level="file" audience="internal">
        <did><unittitle>Purchase contract</unittitle></did>
      </c>
    </dsc>
  </archdesc>
</ead>
