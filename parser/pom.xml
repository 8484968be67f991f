<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.peerquery</groupId>
    <artifactId>peerquery</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>peerquery-parser</artifactId>
  <description>Parses queries and mappings, and binds them to layouts.</description>

  <dependencies>
    <dependency>
      <groupId>org.peerquery</groupId>
      <artifactId>peerquery-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.jsqlparser</groupId>
      <artifactId>jsqlparser</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>org.peerquery</groupId>
      <artifactId>peerquery-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
