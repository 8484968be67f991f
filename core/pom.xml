<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.peerquery</groupId>
    <artifactId>peerquery</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>peerquery-core</artifactId>
  <description>Values, layouts, goals and their encoding.</description>

  <properties>
    <!-- bin/peerquery sets it to "+COMMIT". -->
    <version.suffix/>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.peerquery</groupId>
      <artifactId>peerquery-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <!-- The commit also changes when no file of this module does. -->
          <forceCreation>true</forceCreation>
          <archive>
            <manifestEntries>
              <Implementation-Version>${project.version}${version.suffix}</Implementation-Version>
            </manifestEntries>
          </archive>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
