<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.seglog</groupId>
  <artifactId>seglog-ecosystem-debezium</artifactId>
  <version>0.2.0</version>
  <packaging>pom</packaging>
  <description>The Connect plugin that bin/ecosystem-suite runs.</description>

  <dependencies>
    <dependency>
      <groupId>io.debezium</groupId>
      <artifactId>debezium-connector-postgres</artifactId>
      <version>3.8.0.Final</version>
    </dependency>
  </dependencies>
</project>
