<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.peerquery</groupId>
    <artifactId>peerquery</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>peerquery-reference</artifactId>
  <description>The reference evaluator.</description>

  <dependencies>
    <dependency>
      <groupId>org.peerquery</groupId>
      <artifactId>peerquery-parser</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.peerquery</groupId>
      <artifactId>peerquery-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.peerquery</groupId>
      <artifactId>peerquery-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.peerquery</groupId>
      <artifactId>peerquery-parser</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.peerquery</groupId>
      <artifactId>peerquery-storage</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
